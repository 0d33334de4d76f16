package dev.shunter.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.cluster.Definitions;
import dev.shunter.cluster.NoQuorumException;
import dev.shunter.cluster.state.Command.ChangeDefinitions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** HIST309: a caller that is told of a conflict repeats its edit. */
class DefinitionProposalTest {
  private static final Definitions BASE = Definitions.EMPTY.applyChanges(1, Map.of());
  private static final Definitions APPLIED = BASE.applyChanges(2, Map.of());
  private static final Duration TIMEOUT = Duration.ofHours(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void confirmsAChangeAcrossARestartOfTheReplication(int emptyReadCount) {
    List<Definitions> reads = new ArrayList<>(List.of(BASE));
    reads.addAll(Collections.nCopies(emptyReadCount, Definitions.EMPTY));
    reads.addAll(List.of(BASE, APPLIED));

    assertThat(proposeChange(reads, TIMEOUT)).isTrue();
  }

  @Test
  void reportsAConflictWithAnotherChange() {
    assertThat(proposeChange(List.of(BASE, BASE.applyChanges(3, Map.of())), TIMEOUT)).isFalse();
  }

  @Test
  void reportsAnUnknownOutcomeWithoutTheBaseRevision() {
    assertThatThrownBy(() -> proposeChange(List.of(Definitions.EMPTY), Duration.ZERO))
        .isInstanceOf(NoQuorumException.class);
  }

  /** Each read returns the next of {@code results}, and the last one repeats. */
  private static boolean proposeChange(List<Definitions> results, Duration timeout) {
    Deque<Definitions> reads = new ArrayDeque<>(results);
    return new DefinitionProposal(
            new ChangeDefinitions(1, 2, Map.of()),
            () -> reads.size() > 1 ? reads.removeFirst() : reads.getFirst())
        .proposeUntilDecided(() -> {}, Duration.ZERO, timeout);
  }
}
