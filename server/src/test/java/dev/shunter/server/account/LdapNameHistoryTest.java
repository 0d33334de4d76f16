package dev.shunter.server.account;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.account.NameHistory.Period;
import dev.shunter.server.account.NameHistory.Removal;
import dev.shunter.testing.KnownBug;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A name that may be an LDAP user's between its removal from the users file and its reuse. */
class LdapNameHistoryTest {
  private static final Instant REUSE_TIME = Instant.ofEpochSecond(40);

  /** The peer served the earlier account until 30, so only a later view can be an LDAP user's. */
  @Test
  @KnownBug(id = "ADM55", symptom = "the owner of the earlier account's view")
  void disownsAViewThatPrecedesTheRemovalOnAPeer() {
    NameHistory merged =
        createHistory(Instant.ofEpochSecond(20))
            .mergeHistory(createHistory(Instant.ofEpochSecond(30)), Instant.ofEpochSecond(5), true);
    assertThat(merged.resolveOwner("ana", Instant.ofEpochSecond(10))).isNotEqualTo("ana");
    assertThat(merged.resolveOwner("ana", Instant.ofEpochSecond(35))).isEqualTo("ana");
    assertThat(merged.resolveOwner("ana", Instant.ofEpochSecond(25)))
        .as("the owner of the earlier account's view")
        .isNotEqualTo("ana");
  }

  @Test
  void keepsTheViewsOfAnLdapUserAfterAnAccountReturns() {
    Instant removedAt = Instant.ofEpochSecond(20);
    NameHistory restored = createHistory(removedAt).restoreAccount("ana", removedAt, null);
    assertThat(restored.precedesReuse("ana", Instant.ofEpochSecond(10))).isFalse();
    assertThat(restored.removals().get("ana").ldapPeriods())
        .containsExactly(new Period(removedAt, REUSE_TIME));
  }

  private static NameHistory createHistory(Instant removedAt) {
    Removal removal =
        new Removal(removedAt, REUSE_TIME, List.of(new Period(removedAt, REUSE_TIME)));
    return new NameHistory(Map.of("ana", "ana"), Map.of("ana", removal), Instant.EPOCH);
  }
}
