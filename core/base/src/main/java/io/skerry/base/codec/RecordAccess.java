package io.skerry.base.codec;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import io.skerry.base.bytes.MalformedException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;

/**
 * Takes one class of record apart and puts it together, by code that is generated for it. Most
 * messages are coded a few times a second, with cold caches, where reflection costs several times
 * as much. It is public only so that the generated classes can extend it.
 */
public abstract class RecordAccess {
  private static final ClassDesc SELF = describe(RecordAccess.class);

  protected RecordAccess() {}

  public abstract Object[] components(Object record);

  public abstract Object construct(Object[] components);

  /**
   * Throws {@link MalformedException}, with this name, if the constructor refuses the components.
   */
  public final Object constructChecked(Object[] components, String name) {
    try {
      return construct(components);
    } catch (RuntimeException e) {
      throw new MalformedException("not a valid " + name, e);
    }
  }

  static RecordAccess of(Class<?> type) {
    ClassDesc record = describe(type);
    RecordComponent[] components = type.getRecordComponents();
    byte[] bytes =
        ClassFile.of()
            .build(
                ClassDesc.of(type.getName() + "$Access"),
                out ->
                    out.withSuperclass(SELF)
                        .withMethodBody(
                            INIT_NAME,
                            MTD_void,
                            ClassFile.ACC_PUBLIC,
                            code ->
                                code.aload(0).invokespecial(SELF, INIT_NAME, MTD_void).return_())
                        .withMethodBody(
                            "components",
                            MethodTypeDesc.of(CD_Object.arrayType(), CD_Object),
                            ClassFile.ACC_PUBLIC,
                            code -> takeApart(code, record, components))
                        .withMethodBody(
                            "construct",
                            MethodTypeDesc.of(CD_Object, CD_Object.arrayType()),
                            ClassFile.ACC_PUBLIC,
                            code -> putTogether(code, record, components)));
    try {
      return (RecordAccess)
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .defineHiddenClass(bytes, true, MethodHandles.Lookup.ClassOption.NESTMATE)
              .lookupClass()
              .getConstructor()
              .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot reach into " + type, e);
    }
  }

  private static void takeApart(CodeBuilder code, ClassDesc record, RecordComponent[] components) {
    code.loadConstant(components.length).anewarray(CD_Object);
    for (int index = 0; index < components.length; index++) {
      Class<?> type = components[index].getType();
      code.dup().loadConstant(index).aload(1).checkcast(record);
      code.invokevirtual(record, components[index].getName(), MethodTypeDesc.of(describe(type)));
      if (type.isPrimitive()) {
        code.invokestatic(boxOf(type), "valueOf", MethodTypeDesc.of(boxOf(type), describe(type)));
      }
      code.aastore();
    }
    code.areturn();
  }

  private static void putTogether(
      CodeBuilder code, ClassDesc record, RecordComponent[] components) {
    code.new_(record).dup();
    for (int index = 0; index < components.length; index++) {
      Class<?> type = components[index].getType();
      code.aload(1).loadConstant(index).aaload().checkcast(boxOf(type));
      if (type.isPrimitive()) {
        code.invokevirtual(boxOf(type), type + "Value", MethodTypeDesc.of(describe(type)));
      }
    }
    var parameters = Arrays.stream(components).map(each -> describe(each.getType())).toList();
    code.invokespecial(
        record, INIT_NAME, MTD_void.insertParameterTypes(0, parameters.toArray(ClassDesc[]::new)));
    code.areturn();
  }

  private static ClassDesc boxOf(Class<?> type) {
    return describe(MethodType.methodType(type).wrap().returnType());
  }

  private static ClassDesc describe(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }
}
