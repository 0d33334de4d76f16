package dev.shunter.server.query.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.query.admission.FairShares.QuerySize;
import org.junit.jupiter.api.Test;

class FairSharesTest {
  private static final int LIMIT = 70;

  private final FairShares shares = new FairShares();

  @Test
  void admitsAnotherUserUpToItsShareWhenOneUserFillsTheLimit() {
    assertThat(fillShare("flood", QuerySize.SMALL)).isEqualTo(LIMIT);
    assertThat(fillShare("other", QuerySize.SMALL)).isEqualTo(20);
    shares.removeQuery("flood", QuerySize.SMALL);
    assertThat(fillShare("flood", QuerySize.SMALL)).isZero();
  }

  @Test
  void admitsSmallQueriesWhenLargeOnesFillTheLimit() {
    assertThat(fillShare("a", QuerySize.LARGE)).isEqualTo(LIMIT);
    assertThat(fillShare("a", QuerySize.MEDIUM)).isEqualTo(20);
    assertThat(fillShare("a", QuerySize.SMALL)).isEqualTo(40);
  }

  @Test
  void doesNotStarveLargeQueries() {
    fillShare("a", QuerySize.SMALL);
    assertThat(fillShare("a", QuerySize.LARGE)).isEqualTo(10);
  }

  @Test
  void admitsAtMostTwiceTheLimitFromAnyNumberOfUsers() {
    for (int index = 0; index < 600; index++) {
      fillShare("user" + index, QuerySize.SMALL);
    }
    assertThat(shares.getQueryCount()).isEqualTo(2 * LIMIT);
  }

  /** Adds queries until one is refused, and returns their number. */
  private int fillShare(String user, QuerySize size) {
    int count = 0;
    for (; shares.canAdmit(user, size, shares.getQueryCount(), LIMIT); count++) {
      shares.addQuery(user, size);
    }
    return count;
  }
}
