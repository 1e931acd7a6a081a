package io.skerry.cli.node;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;

/**
 * SIGHUP, which would otherwise stop the process. Only {@code sun.misc.Signal} can catch it. That
 * is called by reflection, since naming it draws a compiler warning that cannot be suppressed.
 */
public final class Hangup {
  private Hangup() {}

  /** Each signal runs the action on a new thread. */
  public static void handle(Runnable action) {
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
}
