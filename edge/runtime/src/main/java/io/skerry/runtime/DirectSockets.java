package io.skerry.runtime;

import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.util.IdentityHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the owner of a socket read it, past its channel's allocator and pipeline. Netty still polls
 * it, and deals with all else that happens to it: room to write, errors and its end.
 */
final class DirectSockets implements IoHandler {
  private final class Watch implements EpollIoHandle {
    final EpollIoHandle channel;
    @Nullable BooleanSupplier reader;

    Watch(EpollIoHandle channel) {
      this.channel = channel;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      if (reader == null
          || ((EpollIoEvent) event).ops().value() != EpollIoOps.EPOLLIN.value()
          || !reader.getAsBoolean()) {
        channel.handle(registration, event);
      }
    }

    @Override
    public FileDescriptor fd() {
      return channel.fd();
    }

    @Override
    public void registered() {
      watches.put(channel, this);
      channel.registered();
    }

    @Override
    public void unregistered() {
      watches.remove(channel);
      channel.unregistered();
    }

    @Override
    public void close() throws Exception {
      channel.close();
    }
  }

  private final IoHandler netty;
  private final IdentityHashMap<Object, Watch> watches = new IdentityHashMap<>();

  DirectSockets(IoHandler netty) {
    this.netty = netty;
  }

  /** See {@link NettyLoop#readDirectly}. */
  void read(Channel channel, BooleanSupplier reader) {
    Watch watch = watches.get(channel.unsafe());
    if (watch != null) {
      watch.reader = reader;
    }
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return netty.register(handle instanceof EpollIoHandle epoll ? new Watch(epoll) : handle);
  }

  @Override
  public void initialize() {
    netty.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return netty.run(context);
  }

  @Override
  public void prepareToDestroy() {
    netty.prepareToDestroy();
  }

  @Override
  public void destroy() {
    netty.destroy();
  }

  @Override
  public void wakeup() {
    netty.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return netty.isCompatible(type);
  }
}
