package dev.shunter.server.account;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.account.NameHistory.Period;
import dev.shunter.server.account.NameHistory.Removal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** ADM17, on a planner that was not running when the users file changed. */
class NameHistoryTest {
  private static final NameHistory OWN_HISTORY =
      new NameHistory(Map.of("ana", "ana", "bob", "bob"), Map.of(), Instant.EPOCH);
  private static final NameHistory PEER_HISTORY =
      new NameHistory(
          Map.of("ana", "ana"),
          Map.of(
              "ana", new Removal(Instant.ofEpochSecond(20), Instant.ofEpochSecond(30)),
              "bob", new Removal(Instant.ofEpochSecond(20), null)),
          Instant.EPOCH);

  @Test
  void adoptsAReuseThatPrecedesItsStart() {
    NameHistory merged = OWN_HISTORY.mergeHistory(PEER_HISTORY, Instant.ofEpochSecond(50), false);
    assertThat(merged.resolveOwner("ana", Instant.ofEpochSecond(10))).isNotEqualTo("ana");
    assertThat(merged.resolveOwner("ana", Instant.ofEpochSecond(40))).isEqualTo("ana");
    assertThat(merged.precedesReuse("ana", Instant.ofEpochSecond(25))).isTrue();
    assertThat(merged.resolveOwner("bob", Instant.ofEpochSecond(10))).isEqualTo("bob");
  }

  @Test
  void ignoresARemovalThatItsOwnFileNeverHad() {
    assertThat(OWN_HISTORY.mergeHistory(PEER_HISTORY, Instant.ofEpochSecond(5), false))
        .isEqualTo(OWN_HISTORY);
  }

  /** ADM51. The planner found the new entry only at its start. */
  @Test
  void adoptsTheEarlierTimeOfAReuse() {
    Instant startTime = Instant.ofEpochSecond(50);
    NameHistory own =
        new NameHistory(
            Map.of("ana", "ana"),
            Map.of("ana", new Removal(Instant.ofEpochSecond(21), startTime)),
            Instant.EPOCH);
    NameHistory merged = own.mergeHistory(PEER_HISTORY, startTime, false);
    assertThat(merged.precedesReuse("ana", Instant.ofEpochSecond(40))).isFalse();
    assertThat(merged.precedesReuse("ana", Instant.ofEpochSecond(25))).isTrue();
  }

  /** ADM53. The planner found both the removal and the reuse only at its start. */
  @Test
  void adoptsTheEarlierTimeOfAReplacement() {
    Instant startTime = Instant.ofEpochSecond(50);
    NameHistory merged =
        createHistory(Map.of("ana", new Removal(startTime, startTime)))
            .mergeHistory(PEER_HISTORY, startTime, false);
    assertThat(merged.precedesReuse("ana", Instant.ofEpochSecond(40))).isFalse();
    assertThat(merged.precedesReuse("ana", Instant.ofEpochSecond(25))).isTrue();
  }

  /** ADM55. The earlier account created the view on a planner that got the removal later. */
  @Test
  void disownsAViewBetweenARemovalAndAReuse() {
    assertThat(PEER_HISTORY.resolveOwner("ana", Instant.ofEpochSecond(25))).isNotEqualTo("ana");
  }

  /** ADM62. The peer loaded the file with the returning name first. */
  @Test
  void keepsAViewThatFollowsTheReuseOnAPeer() {
    NameHistory merged =
        createHistory(
                Map.of("ana", new Removal(Instant.ofEpochSecond(21), Instant.ofEpochSecond(40))))
            .mergeHistory(PEER_HISTORY, Instant.ofEpochSecond(5), false);
    assertThat(merged.resolveOwner("ana", Instant.ofEpochSecond(35))).isEqualTo("ana");
    assertThat(merged.resolveOwner("ana", Instant.ofEpochSecond(25))).isNotEqualTo("ana");
  }

  /** ADM52. The planner has a new disk, or was down during a reuse and the second removal. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void adoptsTheRemovalOfANameThatItsOwnFileLacks(boolean hasLdap) {
    Instant firstRemoval = Instant.ofEpochSecond(2);
    List<Period> periods =
        hasLdap ? List.of(new Period(firstRemoval, Instant.ofEpochSecond(5))) : List.of();
    NameHistory peer =
        createHistory(Map.of("bob", new Removal(Instant.ofEpochSecond(20), null, periods)));
    for (NameHistory own :
        List.of(
            createHistory(Map.of()),
            createHistory(Map.of("bob", new Removal(firstRemoval, null))))) {
      NameHistory merged = own.mergeHistory(peer, Instant.ofEpochSecond(50), hasLdap);
      assertThat(merged.resolveOwner("bob", Instant.ofEpochSecond(10))).isNotEqualTo("bob");
      assertThat(merged.precedesReuse("bob", Instant.ofEpochSecond(10))).isTrue();
    }
  }

  private static NameHistory createHistory(Map<String, Removal> removals) {
    return new NameHistory(Map.of("ana", "ana"), removals, Instant.EPOCH);
  }
}
