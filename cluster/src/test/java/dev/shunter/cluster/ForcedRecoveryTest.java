package dev.shunter.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.protocol.ForcedRecovery;
import dev.shunter.cluster.protocol.LogPosition;
import dev.shunter.cluster.protocol.RaftStatus;
import dev.shunter.cluster.protocol.ReplicaStatus;
import dev.shunter.cluster.state.Generation;
import dev.shunter.cluster.state.View;
import dev.shunter.testing.KnownBug;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ForcedRecoveryTest {
  /** In 98c91eca, three forced recoveries in one minute end four generations above that minute. */
  @Test
  @KnownBug(id = "OPS90", symptom = "version after the restore")
  void restoresAboveARecoveryThatWasAheadOfTheClock() {
    Instant time = Instant.parse("2027-01-01T00:00:00Z");
    long lastVersion = (Generation.createForTime(time).number() + 4) * Generation.COUNTER_RANGE;
    List<Member> members =
        List.of(new Member("a", "localhost", 1), new Member("b", "localhost", 2));
    var backup =
        new ReplicaStatus(
            State.RECOVERING,
            "waits for b",
            new View(1, 1, 1, members, Set.of(), Generation.FIRST),
            null,
            new RaftStatus(1, new LogPosition(1, 1), null, List.of(), null),
            Map.of(),
            Map.of(),
            Set.of("b"));

    ForcedRecovery plan =
        ForcedRecovery.createPlan(
            "a", backup, Set.of("b"), Generation.createForTime(time.plusSeconds(120)));

    assertThat(plan.view().version()).as("version after the restore").isGreaterThan(lastVersion);
  }
}
