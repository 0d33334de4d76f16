package dev.shunter.segments.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SharedBudgetTest {
  private static final long BYTE_LIMIT = 1_000_000;

  @Test
  void dividesByTheBenefitOfTheLastByte() {
    // The first range of a is the best, but its 100th is worth what b's 900th is.
    BudgetClaim steep = createClaim("a", listRanges("a", 5000, 100_000, 990));
    BudgetClaim flat = createClaim("b", listRanges("b", 5000, 1900, 1));

    assertThat(computeShare(steep, flat)).isCloseTo(0.1, within(0.02));
    assertThat(computeShare(flat, steep)).isCloseTo(0.9, within(0.02));
    assertThat(flat.tables().getFirst().bids()).hasSizeLessThanOrEqualTo(256);
  }

  @Test
  void fallsBackOnRangesIfTheWholeTableLoses() {
    List<Selection.Item> items = listRanges("a", 50, 10_000, 0);
    items.add(new Selection.Item("a", items.getFirst().group(), true, false, 900_000, 600_000));
    BudgetClaim rival = createClaim("b", listRanges("b", 2000, 1000, 0));

    assertThat(computeShare(createClaim("a", items), rival)).isCloseTo(0.05, within(0.01));
  }

  @Test
  void assignsSharesThatAddUpToTheBudget() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 200; trial++) {
      List<BudgetClaim> claims = new ArrayList<>();
      for (int index = random.nextInt(2, 6); index > 0; index--) {
        String name = "backend" + index;
        List<Selection.Item> items =
            listRanges(name, random.nextInt(1, 600), random.nextInt(1, 3) * 1000, trial % 2);
        items.add(
            new Selection.Item(
                name,
                items.getFirst().group(),
                true,
                false,
                random.nextLong(1, BYTE_LIMIT),
                random.nextDouble(1e6)));
        claims.add(createClaim(name, items));
      }

      assertThat(
              claims.stream()
                  .mapToDouble(own -> computeShare(own, claims.toArray(BudgetClaim[]::new)))
                  .sum())
          .isCloseTo(1, within(1e-9));
    }
  }

  @Test
  void forgetsAPublisherThatStaysSilent() {
    SharedBudget budget = new SharedBudget();
    List<BudgetClaim> own = List.of(createClaim("a", listRanges("a", 1, 1, 0)));
    budget.receiveClaim(createClaim("b", listRanges("b", 2000, 1000, 0)), 0);

    budget.divideBudget(own, BYTE_LIMIT, SharedBudget.CLAIM_LIFETIME_NANOS);
    assertThat(budget.getOwnShare()).isLessThan(0.01);
    assertThat(budget.getOtherByteCount()).isPositive();

    budget.divideBudget(own, BYTE_LIMIT, SharedBudget.CLAIM_LIFETIME_NANOS + 1);
    assertThat(budget.getOwnShare()).isEqualTo(1);
    assertThat(budget.getOtherByteCount()).isZero();
  }

  @Test
  void decodesAnEncodedClaim() throws IOException {
    BudgetClaim claim = createClaim("a", listRanges("a", 300, 1000, 1));
    ByteArrayDataOutput output = ByteStreams.newDataOutput();

    claim.writeTo(output);

    assertThat(BudgetClaim.readFrom(ByteStreams.newDataInput(output.toByteArray())))
        .isEqualTo(claim);
  }

  private static double computeShare(BudgetClaim own, BudgetClaim... received) {
    SharedBudget budget = new SharedBudget();
    List.of(received).forEach(claim -> budget.receiveClaim(claim, 0));
    budget.divideBudget(List.of(own), BYTE_LIMIT, 0);
    return budget.getOwnShare();
  }

  private static BudgetClaim createClaim(String backend, List<Selection.Item> items) {
    return new BudgetClaim(
        backend, BYTE_LIMIT, 2, 1, 3, true, Bids.mergeItems(items, BYTE_LIMIT, Object::toString));
  }

  /** Each range has 1,000 bytes, and {@code stepNanos} less benefit than the one before. */
  private static List<Selection.Item> listRanges(
      String table, int count, double firstNanos, double stepNanos) {
    var group = new Selection.Group(table, new Selection.Quota(table, BYTE_LIMIT), 1e12);
    return new ArrayList<>(
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    new Selection.Item(
                        index, group, false, false, 1000, firstNanos - index * stepNanos))
            .toList());
  }
}
