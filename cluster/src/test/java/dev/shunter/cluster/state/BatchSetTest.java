package dev.shunter.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BatchSetTest {
  private final SplittableRandom random = new SplittableRandom(1);

  private BatchId drawId() {
    return new BatchId(random.nextLong(-1, 2), random.nextLong(12));
  }

  private Set<BatchId> drawIds() {
    Set<BatchId> ids = new HashSet<>();
    for (int count = random.nextInt(60); count > 0; count--) {
      ids.add(drawId());
    }
    return ids;
  }

  @Test
  void behavesLikeAHashSet() {
    for (int round = 0; round < 2000; round++) {
      Set<BatchId> left = drawIds();
      Set<BatchId> right = drawIds();
      BatchSet leftSet = BatchSet.copyOf(left);
      BatchSet rightSet = BatchSet.copyOf(right);
      Set<BatchId> union = new HashSet<>(left);
      union.addAll(right);
      Set<BatchId> difference = new HashSet<>(left);
      difference.removeAll(right);
      BatchId id = drawId();

      assertThat(leftSet.add(rightSet)).isEqualTo(BatchSet.copyOf(union));
      assertThat(leftSet.subtract(rightSet)).isEqualTo(BatchSet.copyOf(difference));
      assertThat(leftSet.containsAll(rightSet)).isEqualTo(left.containsAll(right));
      assertThat(leftSet.contains(id)).isEqualTo(left.contains(id));
    }
  }
}
