"""Adds a trace of the write path to a checkout. Run it in the checkout's root, before the build."""
def ed(p,*pairs):
    s=open(p).read()
    for a,b in zip(pairs[::2],pairs[1::2]):
        assert a in s,(p,a); s=s.replace(a,b,1)
    open(p,'w').write(s)
open('core/base/src/main/java/io/skerry/base/Trace.java','w').write('''package io.skerry.base;
import java.nio.*; import java.nio.channels.*; import java.nio.file.*;
public final class Trace {
  public interface Key { long traceKey(); }
  static LongBuffer out;
  public static long lastKey, lastPort, lastNanos;
  public static void open(int port) {
    String dir = System.getProperty("trace");
    if (dir == null) return;
    try (var f = FileChannel.open(Path.of(dir, ProcessHandle.current().pid() + "-" + port + ".trace"), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      out = f.map(FileChannel.MapMode.READ_WRITE, 0, 400 << 20).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    } catch (java.io.IOException e) { throw new RuntimeException(e); }
  }
  public static void put(long type, long time, long a, long b) { if (out != null && out.remaining() >= 4) out.put(type).put(time).put(a).put(b); }
  public static void put(long type, long a, long b) { if (out != null) put(type, System.nanoTime(), a, b); }
}
''')
N='edge/runtime/src/main/java/io/skerry/runtime/net/'
T='io.skerry.base.Trace'
ed(N+'TcpNetwork.java','    this.loop = loop;\n',f'    this.loop = loop;\n    {T}.open(listen.getPort());\n',
'    peer.enqueue(scratch.slice());\n',f'    peer.enqueue(scratch.slice());\n    if (message instanceof {T}.Key k && peer.keyCount < 8) peer.keys[peer.keyCount++] = k.traceKey();\n',
'    try {\n      endpoint.receiver().onMessage',f'    if (message instanceof {T}.Key k) {T}.put(2, {T}.lastNanos = System.nanoTime(), {T}.lastKey = k.traceKey(), {T}.lastPort = from.port()); else {T}.lastKey = 0;\n    try {{\n      endpoint.receiver().onMessage')
ed(N+'Peer.java','  void flush() {\n',f'  final long[] keys = new long[8];\n  int keyCount;\n  void flush() {{\n    while (keyCount > 0) {T}.put(1, keys[--keyCount], address.port());\n')
ed('protocol/write-protocol/src/main/java/io/skerry/write/WriteMessage.java','record Numbered(Frame frame) implements WriteMessage {}',f'record Numbered(Frame frame) implements WriteMessage, {T}.Key {{ public long traceKey() {{ return frame.cut(); }} }}')
L='protocol/log-client/src/main/java/io/skerry/logclient/'
ed(L+'LogMessage.java','boolean hurry) implements LogMessage {}',f'boolean hurry) implements LogMessage, {T}.Key {{ public long traceKey() {{ return id; }} }}')
ed(L+'Receipts.java','points) {',f'points) implements {T}.Key {{\n  public long traceKey() {{ long k = 1; for (var p : points) k = k * 1000003 + p.index() * 64 + p.topic(); return k; }}')
G='nodes/gateway/src/main/java/io/skerry/gateway/'
ed(G+'Retransmitter.java','        close(cut, part, null);','        lastCut = cut; lastLeader = leader.address.port(); lastResent = delays[receipts.region()] != null && delays[receipts.region()].resentNanos > cut.nanos;\n        close(cut, part, null);',
'  private long sweeps;','  private long sweeps;\n  static Cut lastCut; static int lastLeader; static boolean lastResent;')
ed(G+'Write.java','  final long arrivedNanos;','  final long arrivedNanos;\n  final long bornNanos = System.nanoTime();\n  long[] trace;')
ed(G+'GatewayNode.java','    admission.release(write, loop.nowNanos());',f'''    admission.release(write, loop.nowNanos());
    boolean wide = write.packed.runs() > 100;
    if (Retransmitter.lastCut != null && write.number % (wide ? 2 : 16) == 0) write.trace = new long[] {{Retransmitter.lastCut.nanos, Retransmitter.lastCut.number, Retransmitter.lastLeader, {T}.lastKey, {T}.lastPort, {T}.lastNanos, (wide ? 1 : 0) + (Retransmitter.lastResent ? 2 : 0)}};''',
'    meters.ended(write',f'''    long[] t = write.trace;
    if (t != null) {{ {T}.put(3, write.arrivedNanos, t[0]); {T}.put(4, t[1], t[2], t[3]); {T}.put(5, t[4], t[5], t[6]); }}
    meters.ended(write''')
ed('nodes/log/src/main/java/io/skerry/log/store/LogStore.java','  private void release() {\n',f'  private void release() {{\n    {T}.put(6, 0, 0);\n','  private void onDurable() {\n',f'  private void onDurable() {{\n    {T}.put(7, 0, 0);\n')
