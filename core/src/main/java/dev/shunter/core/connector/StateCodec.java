package dev.shunter.core.connector;

import java.util.List;

/**
 * Converts a connector's positions and parts to <i>portable values</i>, which another planner with
 * an equal configuration converts back. These are the boxed values that {@link
 * dev.shunter.core.vector.ValueEncoder} accepts, except byte arrays. Does no I/O, and needs no
 * feed.
 *
 * <p>A decoded value compares with the decoder's own as the original does with the encoder's. Where
 * that cannot be proven, it differs from all of them.
 */
public interface StateCodec {
  /** Required for {@link ChangeTracking.Rows}. */
  default List<?> encodePosition(TableState.Position position) {
    throw new UnsupportedOperationException("the backend has no positions");
  }

  /** The result may be the start of {@link CopySource#readChanges}, but not its end. */
  default TableState.Position decodePosition(List<?> values) {
    throw new UnsupportedOperationException("the backend has no positions");
  }

  /** Required for {@link ChangeTracking.Coarse#PARTS}. */
  default List<?> encodePart(Object part) {
    throw new UnsupportedOperationException("the backend has no parts");
  }

  /** The result may be passed wherever a part is, except to {@link CopySource#loadParts}. */
  default Object decodePart(List<?> values) {
    throw new UnsupportedOperationException("the backend has no parts");
  }
}
