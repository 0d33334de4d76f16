package dev.shunter.cluster.simulation;

/** Protocol errors that the simulated disk and network can inject, to test the checkers. */
enum PlantedBug {
  NONE,

  /** The disk reports a write as durable before its fsync. */
  ACKNOWLEDGE_BEFORE_FSYNC,

  /** Every acknowledgement also counts as that of the first node. */
  QUORUM_TOO_SMALL,

  /** An append does not carry the version that its statements report. */
  NO_VERSION_WRITE_BACK,

  /** A restarted node acknowledges without waiting for the batches that it may have forgotten. */
  NO_RECOVERY_BARRIER,
  /** A witness that has restarted counts as if it had recovered. */
  TRUST_RESTARTED_WITNESS,
  /** A witness of a restart still votes in an election that began before it. */
  NO_ELECTION_TOKEN,
  /** A restarted process ignores the claims on its disk. */
  FORGET_CLAIMS,
  /** A spilled batch leaves the disk when it returns to memory, as in a queue file. */
  DELETE_RELOADED_BATCHES
}
