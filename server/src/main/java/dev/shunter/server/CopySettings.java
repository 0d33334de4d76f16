package dev.shunter.server;

import dev.shunter.configuration.ServerConfiguration;
import dev.shunter.core.connector.ByteSize;
import dev.shunter.executor.ExecutorOptions;
import dev.shunter.segments.file.CopyLimits;

/** Derives the limits of a planner's copies from its configuration. */
final class CopySettings {
  private CopySettings() {}

  static CopyLimits createLimits(ServerConfiguration root, ExecutorOptions defaults) {
    long memoryByteCount =
        root.limits().copyMemory() instanceof ByteSize size
            ? Math.min(size.byteCount(), defaults.nodeMemoryLimit() / 2)
            : defaults.copyStorage().getMemoryByteLimit();
    // Each planner of a cluster loads its own copies, which multiplies the backends' work.
    Long defaultDiskByteCount = root.cluster().members().size() > 1 ? Long.valueOf(0) : null;
    return new CopyLimits(
        memoryByteCount,
        root.node().dataDirectory().resolve("copies"),
        root.limits().copyDisk() instanceof ByteSize size
            ? Long.valueOf(size.byteCount())
            : defaultDiskByteCount);
  }
}
