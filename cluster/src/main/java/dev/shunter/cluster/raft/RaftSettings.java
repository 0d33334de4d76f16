package dev.shunter.cluster.raft;

import static dev.shunter.cluster.state.Command.MAXIMUM_ENTRY_SIZE;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.RetryCache;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis properties that differ from its defaults. */
final class RaftSettings {

  private static final int ENTRIES_PER_SNAPSHOT = 256;

  private RaftSettings() {}

  static RaftProperties createProperties(Path directory, int memberCount) {
    var properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new PeerRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));

    // Long enough for an overloaded machine. The range grows with the number of candidates.
    Rpc.setTimeoutMin(properties, convertMillis(2000));
    Rpc.setTimeoutMax(properties, convertMillis(3000 + 40L * memberCount));

    Rpc.setSleepTime(properties, convertMillis(200));
    LeaderElection.setLeaderStepDownWaitTime(properties, convertMillis(4000));
    // One member is added at a time, which Ratis refuses for a single node without this.
    LeaderElection.setMemberMajorityAdd(properties, true);
    RaftServerConfigKeys.setStagingTimeout(properties, convertMillis(30_000));
    // By default Ratis shuts down after a pause of one minute.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
    RaftServerConfigKeys.setStagingCatchupGap(properties, 20);
    RetryCache.setExpiryTime(properties, convertMillis(5000));

    // RaftDirectoryCheck has verified that the truncation loses no confirmed entry.
    Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.WARN_AND_RETURN);
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("8MB"));
    Log.setSegmentCacheNumMax(properties, 2);
    Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf("32MB"));
    Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAXIMUM_ENTRY_SIZE));
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAXIMUM_ENTRY_SIZE + Long.BYTES));
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("1MB"));

    // An absent member must not stop truncation; it receives a snapshot when it returns.
    Snapshot.setAutoTriggerEnabled(properties, true);
    Snapshot.setAutoTriggerThreshold(properties, ENTRIES_PER_SNAPSHOT);
    Snapshot.setRetentionFileNum(properties, 2);
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgeGap(properties, 1);
    Log.setPurgePreservationLogNum(properties, ENTRIES_PER_SNAPSHOT / 2);
    return properties;
  }

  private static TimeDuration convertMillis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
