package dev.shunter.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.ColumnMapper;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.analyzer.StatementAnalyzer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Mutates valid statements. Each result must give a well-formed plan or an error with a SQLSTATE.
 */
class FuzzTest {
  private static final int MUTATION_COUNT = Integer.getInteger("fuzz.count", 60_000);
  private static final String SPECIAL_CHARACTERS = "'\"$\\()[],;.*-/:e&0_\n\0é\uD83D";
  private static final List<List<String>> SEEDS =
      """
      select distinct on ( customer ) o . * , name from orders o left join customers c on c . id = customer where due between '2024-01-01' and now ( ) - interval '1' day order by customer , 2 desc nulls last limit 3 offset $1
      select note , count ( * ) filter ( where id > 1 ) , grouping ( note ) , string_agg ( distinct note , ',' order by note ) from orders group by rollup ( note , 1 ) having sum ( quantity ) > ( select max ( id ) from customers )
      select rank ( ) over w , lag ( id , 1 , 0 ) over ( partition by note order by due range between '1 day' preceding and current row exclude ties ) from orders window w as ( order by id )
      with recursive r ( n ) as ( values ( 1 ) union all select n + 1 from r where n < 5 ) , s as ( table customers ) select * from r , s , s t except all select id , id , note , id , note from orders
      select case quantity when 1 then 'a' else note end , coalesce ( due , null ) , nullif ( id , 0 ) , cast ( id as numeric ( 5 , 2 ) ) , extract ( year from due ) , trim ( both 'x' from note ) , array [ 1 , 2 ] [ 1 : 2 ] from orders
      select ( o ) . id , row ( id , note ) < ( 1 , 'a' ) , note like any ( array [ E'a\\n' , $$b$$ ] ) , id not in ( 1 , - 2 , null ) , id = all ( $1 ) , o is not null from orders o
      select array ( select id from orders where customer = c . id order by due ) , exists ( select from orders where id < c . id ) from customers c full join orders using ( id ) where ( id , name ) in ( select id , note from orders limit 1 )
      select * , generate_series ( 1 , g ) from customers c cross join lateral ( select avg ( id ) from orders where customer = c . id ) a , unnest ( '{1}' :: int [ ] ) with ordinality u ( g ) fetch first 1 row only
      select percentile_cont ( 0.5 ) within group ( order by id ) from orders group by grouping sets ( ( note , due ) , ( ) ) union select 1e3 order by 1
      explain ( analyze ) select U&'\\0061' collate "C" , created at time zone 'UTC' from sales . orders ; declare c scroll cursor for select 0x1F
      copy ( select 1 ) to stdout with ( format csv , force_quote ( a ) ) ; prepare p ( int ) as select $1 ; execute p ( 1 ) ; fetch forward 2 from c ; set local time zone 'UTC' ; begin read only"""
          .lines()
          .map(line -> List.of(line.split(" ")))
          .toList();

  private final TestDatabase database = new TestDatabase();
  private final Random random = new Random(Long.getLong("fuzz.seed", 1));

  @Test
  void mutatedStatementsGivePlansOrSqlErrors() {
    SEEDS.forEach(seed -> analyzeAll(String.join(" ", seed)));
    int acceptedCount = 0;
    for (int index = 0; index < MUTATION_COUNT; index++) {
      String text = mutateSeed();
      try {
        analyzeAll(text);
        acceptedCount++;
      } catch (SqlException error) {
        assertThat(error.getState()).as(text).isNotEqualTo(SqlState.INTERNAL_ERROR);
        assertThat(error.getPosition()).as(text).isBetween(0, text.length() + 1);
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("unexpected failure for: " + text, failure);
      }
    }
    assertThat(acceptedCount).isGreaterThan(MUTATION_COUNT / 50);
  }

  private void analyzeAll(String source) {
    for (StatementText text : StatementAnalyzer.splitStatements(source)) {
      if (database.analyzer.analyze(text, database.context) instanceof Statement.Query(var query)) {
        QueryTemplate template = query.getTemplate();
        assertThat(template.getPlan().columns()).hasSameSizeAs(template.getOutputNames());
        Plans.visitAll(template.getPlan(), FuzzTest::assertWellFormed);
        query.bindParameters(
            Collections.nCopies(template.getClientParameterTypes().size(), null),
            TestDatabase.EVALUATION);
      }
    }
  }

  private static void assertWellFormed(PlanNode node) {
    Set<Column> used = PlanExpressions.collectColumns(PlanExpressions.getOwn(node));
    used.addAll(ColumnMapper.getInputColumns(node));
    Plans.getChildren(node).forEach(child -> child.columns().forEach(used::remove));
    assertThat(used).as("columns that no input provides").isEmpty();
    assertThat(node.columns()).doesNotHaveDuplicates();
  }

  private String mutateSeed() {
    List<String> tokens = new ArrayList<>(pickSeed());
    for (int remaining = 1 + random.nextInt(2); remaining > 0; remaining--) {
      int index = random.nextInt(tokens.size());
      List<String> donor = pickSeed();
      int start = random.nextInt(donor.size());
      switch (random.nextInt(6)) {
        case 0 ->
            tokens
                .subList(Math.max(index, 1), Math.min(index + 1 + random.nextInt(6), tokens.size()))
                .clear();
        case 1 ->
            tokens.addAll(
                index, donor.subList(start, Math.min(start + 1 + random.nextInt(8), donor.size())));
        case 2 -> {
          int offset = random.nextInt(tokens.get(index).length() + 1);
          tokens.set(
              index,
              new StringBuilder(tokens.get(index))
                  .insert(
                      offset,
                      SPECIAL_CHARACTERS.charAt(random.nextInt(SPECIAL_CHARACTERS.length())))
                  .toString());
        }
        default -> tokens.set(index, donor.get(start));
      }
    }
    return String.join(" ", tokens);
  }

  private List<String> pickSeed() {
    return SEEDS.get(random.nextInt(SEEDS.size()));
  }
}
