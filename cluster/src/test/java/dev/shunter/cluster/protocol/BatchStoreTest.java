package dev.shunter.cluster.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.state.BatchId;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.RecordBatch;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BatchStoreTest {
  private final List<byte[]> records = List.of(new byte[1 << 20]);
  private int acknowledgementCount;

  /** OPS1482. The batch log completes its writes, but the Raft log reports nothing as trained. */
  @Test
  void storesABoundedSizeWhileTheDiskIsStalled() {
    var store = new BatchStore(createEnvironment(), BatchSet.EMPTY);
    store.setDiskStalled(true);

    LongStream.range(0, 200).forEach(stream -> storeBatch(store, stream));

    assertThat(store.getBatches()).hasSize(128);
    assertThat(acknowledgementCount).isEqualTo(128);
    store.setDiskStalled(false);
    assertThat(storeBatch(store, 199)).isTrue();
  }

  private boolean storeBatch(BatchStore store, long stream) {
    return store.storeBatch(
        new RecordBatch(new BatchId(stream, 0), 1, records), () -> acknowledgementCount++);
  }

  /** Completes each write at once. */
  private Environment createEnvironment() {
    return (Environment)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Environment.class},
            (_, method, arguments) -> {
              if (method.getName().equals("getBatchMemoryLimitBytes")) {
                return 128L << 20;
              }
              ((Runnable) arguments[1]).run();
              return null;
            });
  }
}
