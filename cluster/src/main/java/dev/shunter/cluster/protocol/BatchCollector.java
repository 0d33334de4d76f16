package dev.shunter.cluster.protocol;

import dev.shunter.cluster.protocol.Message.FetchRequest;
import dev.shunter.cluster.protocol.Message.FetchResponse;
import dev.shunter.cluster.protocol.Message.Inventory;
import dev.shunter.cluster.state.BatchId;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.Formats;
import dev.shunter.cluster.state.RecordBatch;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Brings the leader the batches that it missed. Every node reports what it holds, so a batch is
 * trained as long as any copy survives, whatever became of its origin. A node that refuses
 * statements also reports its whole disk to the leaders of related clusters.
 */
final class BatchCollector {
  private static final int REPORT_TICKS = Ticks.convertMillis(1000);
  private static final long MAXIMUM_RESPONSE_BYTES = 2 << 20;

  /**
   * The leader fetches a long history no faster than it trains. Only fetched batches count, since a
   * backlog of new ones would otherwise starve them.
   */
  private static final long MAXIMUM_BACKLOG_BYTES = 16 << 20;

  private final Peers peers;
  private final BatchStore store;
  private final SequencedMap<String, BatchSet> inventories = new LinkedHashMap<>();
  private final Map<BatchId, Long> fetchedByteCounts = new HashMap<>();
  private @Nullable String lastLeader;
  private boolean isMerged;

  BatchCollector(Peers peers, BatchStore store) {
    this.peers = peers;
    this.store = store;
  }

  /** Returns whether the leader has told this node, which is no member, that it needs no batch. */
  boolean isMerged() {
    return isMerged;
  }

  void handleInventory(String sender, Inventory inventory) {
    if (!store.isTrained(inventory.batches())) {
      inventories.put(sender, inventory.batches());
    } else if (!peers.getView().hasMember(sender) || peers.isForeignNode(sender)) {
      peers.sendTo(sender, new FetchRequest(BatchSet.EMPTY));
    }
  }

  void handleFetchRequest(String sender, FetchRequest request) {
    isMerged = request.batches().isEmpty();
    if (isMerged) {
      return;
    }
    if (peers.isForeignNode(sender)) {
      store.readStoredBatches(request.batches(), batches -> sendBatches(sender, batches));
    } else {
      store.readBatches(request.batches(), batches -> sendBatches(sender, batches));
    }
  }

  private void sendBatches(String leader, List<RecordBatch> batches) {
    int batchCount = 0;
    for (long byteCount = 0;
        batchCount < batches.size() && byteCount < MAXIMUM_RESPONSE_BYTES;
        batchCount++) {
      byteCount += batches.get(batchCount).getByteCount();
    }
    if (batchCount > 0) {
      peers.sendTo(leader, new FetchResponse(List.copyOf(batches.subList(0, batchCount))));
      reportInventory(leader);
    }
  }

  void handleFetchResponse(FetchResponse response) {
    for (RecordBatch batch : response.batches()) {
      if (store.storeBatch(batch, () -> {})) {
        fetchedByteCounts.put(batch.id(), batch.getByteCount());
      }
    }
  }

  void handleTick(boolean isServing, Formats writeFormats) {
    if (!isServing && peers.getTickCount() % REPORT_TICKS == 0) {
      peers.getForeignNodes().listLeaders(writeFormats).forEach(this::reportInventory);
    }
    String leader = peers.findLeader();
    if (leader != null
        && (!leader.equals(lastLeader) || peers.getTickCount() % REPORT_TICKS == 0)) {
      reportInventory(leader);
    }
    lastLeader = leader;
    isMerged &= !isServing;
    fetchedByteCounts.keySet().removeIf(id -> !store.containsBatch(id));
    long backlogByteCount = fetchedByteCounts.values().stream().mapToLong(Long::longValue).sum();
    // One request per tick, because the members' inventories mostly name the same batches.
    while (!inventories.isEmpty() && backlogByteCount < MAXIMUM_BACKLOG_BYTES) {
      var inventory = inventories.pollFirstEntry();
      BatchSet missing = store.findMissing(inventory.getValue());
      if (peers.isLeader() && !missing.isEmpty()) {
        peers.sendTo(inventory.getKey(), new FetchRequest(missing));
        return;
      }
    }
  }

  private void reportInventory(String leader) {
    if (peers.isForeignNode(leader)) {
      store.listStoredBatches(batches -> peers.sendTo(leader, new Inventory(batches)));
    } else {
      peers.sendTo(leader, new Inventory(store.getInventory()));
    }
  }
}
