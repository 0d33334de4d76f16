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
    return new CopyLimits(
        memoryByteCount,
        root.node().dataDirectory().resolve("copies"),
        root.limits().copyDisk() instanceof ByteSize size ? Long.valueOf(size.byteCount()) : null,
        root.cluster().members().size() > 1);
  }
}
