package io.skerry.cli.node;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.SymbolLookup;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;

/**
 * SIGHUP, which would otherwise stop the process. Only {@code sun.misc.Signal} can catch it. That
 * is called by reflection, since naming it draws a compiler warning that cannot be suppressed.
 */
public final class Hangup {
  private static final int SIGHUP = 1;

  private Hangup() {}

  /** Each signal runs the action on a new thread, even if the signal was ignored until now. */
  public static void handle(Runnable action) {
    stopIgnoring();
    try {
      Class<?> signal = Class.forName("sun.misc.Signal");
      Class<?> handler = Class.forName("sun.misc.SignalHandler");
      MethodHandle run =
          MethodHandles.publicLookup().unreflect(Runnable.class.getMethod("run")).bindTo(action);
      signal
          .getMethod("handle", signal, handler)
          .invoke(
              null,
              signal.getConstructor(String.class).newInstance("HUP"),
              MethodHandleProxies.asInterfaceInstance(
                  handler, MethodHandles.dropArguments(run, 0, signal)));
    } catch (ReflectiveOperationException missing) {
      throw new LinkageError("this JDK cannot catch SIGHUP", missing);
    }
  }

  /**
   * The JVM installs no handler for an ignored signal. The default action would end the process, so
   * a function that changes nothing stands in for the moment.
   */
  @SuppressWarnings("restricted")
  private static void stopIgnoring() {
    Linker linker = Linker.nativeLinker();
    SymbolLookup library = linker.defaultLookup();
    try {
      linker
          .downcallHandle(
              library.findOrThrow("signal"),
              FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_INT, ValueLayout.ADDRESS))
          .invoke(SIGHUP, library.findOrThrow("getpid"));
    } catch (Throwable failure) {
      throw new LinkageError("cannot catch SIGHUP", failure);
    }
  }
}
