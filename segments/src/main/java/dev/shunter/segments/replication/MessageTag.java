package dev.shunter.segments.replication;

/**
 * The first byte of an encoded message, chunk edit or answer is its ordinal, so tags are appended.
 */
enum MessageTag {
  READ_INDEX,
  RIGHTS_CHECK,
  RIGHTS_CANCELLATION,
  DEMAND,
  VERSION_DELTA,
  TABLE_REMOVAL,
  ROUND,
  REFUSAL,
  RIGHTS_RESULT,
  KEEP,
  MASK,
  ADD,
  CURRENT,
  PENDING,
  SKIPPED,
  UNAVAILABLE
}
