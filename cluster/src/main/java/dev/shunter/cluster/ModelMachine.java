package dev.shunter.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The application's model, which the cluster trains and replicates as opaque bytes.
 *
 * <p>Records, deltas and encoded models share one format number. A method that reads them accepts
 * every format up to {@link #getNewestFormat}, and throws {@link UnreadableDataException} for any
 * other. A method that writes them is given a format that every member reads.
 *
 * @param <M> an immutable model
 */
public interface ModelMachine<M> {
  /** Returns the newest format that this release reads and writes, which is at least 2. */
  int getNewestFormat();

  /** Returns the model of version 0, which must be equal on every node. */
  M createInitialModel();

  /** Returns the model of {@code version}. Deterministic: every node applies every delta. */
  M applyDelta(M model, long version, byte[] delta);

  /** Encodes a checkpoint. Equal models must have equal encodings: checksums are taken of it. */
  byte[] encodeModel(M model, int writeFormat);

  M decodeModel(byte[] encoded);

  /** Returns the model that replaces {@code current} when an operator republishes {@code saved}. */
  default M prepareRepublication(M saved, M current) {
    return saved;
  }

  /**
   * Returns the delta that folds {@code records} into {@code current}, or null if they change
   * nothing. Runs on the leader only, on one thread. The result is discarded if leadership is lost,
   * so it must depend on the arguments alone.
   */
  byte @Nullable [] train(M current, List<byte[]> records, int writeFormat);
}
