package dev.shunter.server.account;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.account.NameHistory.Removal;
import dev.shunter.testing.KnownBug;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;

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
    NameHistory merged = OWN_HISTORY.mergeHistory(PEER_HISTORY, Instant.ofEpochSecond(50));
    assertThat(merged.resolveOwner("ana", Instant.ofEpochSecond(10))).isNotEqualTo("ana");
    assertThat(merged.resolveOwner("ana", Instant.ofEpochSecond(40))).isEqualTo("ana");
    assertThat(merged.precedesReuse("ana", Instant.ofEpochSecond(25))).isTrue();
    assertThat(merged.resolveOwner("bob", Instant.ofEpochSecond(10))).isEqualTo("bob");
  }

  @Test
  void ignoresARemovalThatItsOwnFileNeverHad() {
    assertThat(OWN_HISTORY.mergeHistory(PEER_HISTORY, Instant.ofEpochSecond(5)))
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
    NameHistory merged = own.mergeHistory(PEER_HISTORY, startTime);
    assertThat(merged.precedesReuse("ana", Instant.ofEpochSecond(40))).isFalse();
    assertThat(merged.precedesReuse("ana", Instant.ofEpochSecond(25))).isTrue();
  }

  /** ADM51. The file of the first peer lacked the name for a moment, and the second's never did. */
  @Test
  @KnownBug(id = "ADM51", symptom = "but was: .ana:1970")
  void keepsTheViewsOfANameThatOnlyOnePeerRemoved() {
    Instant startTime = Instant.ofEpochSecond(50);
    NameHistory merged =
        OWN_HISTORY.mergeHistory(PEER_HISTORY, startTime).mergeHistory(OWN_HISTORY, startTime);
    assertThat(merged.resolveOwner("ana", Instant.ofEpochSecond(10))).isEqualTo("ana");
  }
}
