package dev.shunter.sql.analyzer;

import dev.shunter.core.concurrent.PlanningBudget;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FunctionRegistry;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.type.Type;
import dev.shunter.sql.AnalysisContext;
import dev.shunter.sql.PreparedQuery;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.Statement;
import dev.shunter.sql.StatementText;
import dev.shunter.sql.TemplateEnvironment;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.binder.BindingContext;
import dev.shunter.sql.binder.Coercer;
import dev.shunter.sql.binder.QueryBinder;
import dev.shunter.sql.lexer.Fingerprint;
import dev.shunter.sql.lexer.Lexer;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.lexer.SqlLimit;
import dev.shunter.sql.lexer.Token;
import dev.shunter.sql.parameter.ParameterTable;
import dev.shunter.sql.parser.MisplacedIntoException;
import dev.shunter.sql.parser.QueryAnalysis;
import dev.shunter.sql.parser.QueryParser;
import dev.shunter.sql.parser.SelectIntoParser;
import dev.shunter.sql.parser.StatementParser;
import dev.shunter.sql.parser.SyntaxCheck;
import dev.shunter.sql.rewrite.ClosedViewException;
import dev.shunter.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns SQL text into statements, and caches the templates of queries. A text whose template is
 * cached costs one pass of the lexer and a lookup. Thread-safe.
 */
public final class StatementAnalyzer {
  private static final Set<String> QUERY_STARTS =
      Set.of("select", "with", "values", "table", "(", "insert", "update", "delete");

  private final FunctionRegistry functions;
  private final TemplateCache cache = new TemplateCache();

  public StatementAnalyzer(FunctionRegistry functions) {
    this.functions = functions;
  }

  /** Tests, without the lexer, whether {@code source} has no semicolon before its end. */
  public static boolean isSingleStatement(String source) {
    int semicolonIndex = source.indexOf(';');
    return semicolonIndex < 0 || semicolonIndex == source.stripTrailing().length() - 1;
  }

  /**
   * Splits a text at its semicolons, and keeps the comments before each statement. Returns at least
   * one statement, which may be empty.
   */
  public static List<StatementText> splitStatements(String source) {
    List<StatementText> statements = new ArrayList<>();
    int start = source.startsWith("\uFEFF") ? 1 : 0;
    boolean hasTokens = false;
    for (Token token : reportErrors(source, () -> Lexer.tokenize(source, 0, source.length()))) {
      if (!token.matches(";") && token.kind() != Token.Kind.END) {
        hasTokens = true;
      } else {
        if (hasTokens) {
          int length = source.substring(start, token.end()).stripLeading().length();
          statements.add(new StatementText(source, token.end() - length, token.end()));
        }
        start = token.end();
        hasTokens = false;
      }
    }
    return statements.isEmpty() ? List.of(new StatementText(source)) : statements;
  }

  /**
   * Throws SQLSTATE 42601 if the parser rejects {@code text}. Other errors of the statement, such
   * as an unsupported command, are left to {@link #analyze}.
   */
  public static void checkSyntax(StatementText text) {
    try {
      reportErrors(text.source(), () -> PlanningBudget.runPlanning(() -> parseStatement(text)));
    } catch (SqlException error) {
      if (error.getState() == SqlState.SYNTAX_ERROR
          || error.getState() == SqlState.QUERY_CANCELED) {
        throw error;
      }
    }
  }

  private static List<Token> parseStatement(StatementText text) {
    List<Token> tokens = tokenizeStatement(text);
    if (QUERY_STARTS.contains(tokens.getFirst().text())) {
      SyntaxCheck.checkCommand(text, tokens);
    } else {
      SyntaxCheck.checkUtilityStatement(text.source(), tokens);
    }
    return tokens;
  }

  /** Analyzes one statement; a text with several is a syntax error. */
  public Statement analyze(StatementText text, AnalysisContext context) {
    return reportErrors(
        text.source(),
        () -> {
          List<Token> tokens = tokenizeStatement(text);
          Token first = tokens.getFirst();
          if (first.kind() == Token.Kind.END) {
            return new Statement.Empty();
          }
          QueryAnalysis queries = (query, types) -> prepareEmbeddedQuery(query, types, context);
          if (!QUERY_STARTS.contains(first.text())) {
            return new StatementParser(text.source(), tokens, queries).parseStatement();
          }
          try {
            return Statement.createFromQuery(prepareQuery(text, tokens, context));
          } catch (MisplacedIntoException error) {
            if (SelectIntoParser.parseStatement(text, tokens, queries) instanceof Statement into) {
              return into;
            }
            throw error;
          }
        });
  }

  /** Returns {@code query} itself if it is valid in {@code context}, or else analyzes it again. */
  public PreparedQuery refreshQuery(PreparedQuery query, AnalysisContext context) {
    if (TemplateEnvironment.extractFrom(
                context.withParameterTypes(query.getEnvironment().parameterTypes()),
                context.needsViewBarriers(query.getTemplate()))
            .equals(query.getEnvironment())
        && query.getTemplate().getCatalogDependencies().holdIn(context.catalog())) {
      return query;
    }
    StatementText text = query.getText();
    AnalysisContext typedContext =
        context.withParameterTypes(
            query.getTemplate().getClientParameterTypes().stream()
                .map(type -> EnumTypes.updateLabels(type, context.catalog()))
                .toList());
    return reportErrors(
        text.source(), () -> prepareQuery(text, tokenizeStatement(text), typedContext));
  }

  /**
   * Returns the query to run after {@code query} failed on a value that it may not need. Returns
   * null if that query would do the same, or might repeat a side effect.
   */
  public @Nullable PreparedQuery findLazyVariant(
      PreparedQuery query, AnalysisContext context, Laziness laziness) {
    StatementText text = query.getText();
    AnalysisContext typedContext =
        context.withParameterTypes(query.getEnvironment().parameterTypes());
    PreparedQuery variant;
    try {
      variant =
          reportErrors(
                  text.source(),
                  () -> prepareQuery(text, tokenizeStatement(text), typedContext, laziness))
              .withRowLimitOf(query);
    } catch (ClosedViewException _) {
      // Deferring a failed constant would close a view that reads a setting.
      return null;
    }
    PlanNode plan = query.getTemplate().getPlan();
    // Constants fail before the run, and are computed outside the plan, so equal plans can differ
    // in them. The run that failed may have had any form, such as one with an inlined common table.
    boolean hasRun = laziness != Laziness.CONSTANTS;
    boolean isUseless =
        (hasRun
                && (variant.getTemplate().getForms().equals(query.getTemplate().getForms())
                    || PlanProperties.hasSideEffects(plan)))
            || !variant.getTemplate().getOutputTypes().equals(query.getTemplate().getOutputTypes());
    return isUseless ? null : variant;
  }

  /** Evaluates the arguments of EXECUTE to the client parameter values of {@code query}. */
  public List<@Nullable Object> evaluateArguments(
      Statement.Execute execute,
      PreparedQuery query,
      AnalysisContext context,
      EvaluationContext evaluationContext) {
    List<Type> types = query.getTemplate().getClientParameterTypes();
    if (types.size() != execute.arguments().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "wrong number of parameters for prepared statement \"%s\": expected %d but got %d"
              .formatted(execute.name(), types.size(), execute.arguments().size()));
    }
    ParameterTable noSlots = new ParameterTable(new Fingerprint("", List.of(), 0), List.of());
    QueryBinder binder =
        new QueryBinder(
            new BindingContext(context, new PlanFactory(functions, noSlots, Laziness.NONE), false));
    List<@Nullable Object> values = new ArrayList<>();
    for (StatementText argument : execute.arguments()) {
      Type type = types.get(values.size());
      Expression value =
          reportErrors(
              argument.source(),
              () ->
                  binder.bindArgument(
                      QueryParser.parseWholeTerm(argument.source(), tokenizeStatement(argument)),
                      type));
      values.add(ExpressionCompiler.evaluateConstant(value, evaluationContext));
    }
    return values;
  }

  private PreparedQuery prepareEmbeddedQuery(
      StatementText text, List<TypeName> typeNames, AnalysisContext context) {
    List<Type> types =
        typeNames.stream().map(name -> Coercer.resolveType(name).withoutModifiers()).toList();
    return prepareQuery(
        text,
        tokenizeStatement(text),
        types.isEmpty() ? context : context.withParameterTypes(types));
  }

  private PreparedQuery prepareQuery(
      StatementText text, List<Token> tokens, AnalysisContext context) {
    return prepareQuery(text, tokens, context, Laziness.NONE);
  }

  private PreparedQuery prepareQuery(
      StatementText text, List<Token> tokens, AnalysisContext context, Laziness laziness) {
    Fingerprint fingerprint = Fingerprint.compute(tokens);

    Function<TemplateEnvironment, PreparedQuery> preparer =
        environment -> {
          QueryTemplate template =
              cache.getOrCompileTemplate(
                  fingerprint,
                  environment,
                  context.catalog(),
                  laziness,
                  () ->
                      PlanningBudget.runPlanning(
                          () ->
                              TemplateCompiler.compileTemplate(
                                  QueryParser.parseWholeCommand(text.source(), tokens),
                                  fingerprint,
                                  context,
                                  environment,
                                  functions,
                                  laziness)));
          return new PreparedQuery(template, text, fingerprint.slots(), environment, null);
        };
    PreparedQuery query;
    try {
      query = preparer.apply(TemplateEnvironment.extractFrom(context, false));
    } catch (WidenedViewException failure) {
      query = preparer.apply(TemplateEnvironment.extractFrom(context, true));
      if (context.needsViewBarriers(query.getTemplate())) {
        return query;
      }
      throw failure.error;
    }
    return context.needsViewBarriers(query.getTemplate())
        ? preparer.apply(TemplateEnvironment.extractFrom(context, true))
        : query;
  }

  /**
   * Returns the tokens of one statement; the first of its final semicolons becomes the END token.
   */
  private static List<Token> tokenizeStatement(StatementText text) {
    List<Token> tokens = Lexer.tokenize(text.source(), text.start(), text.end());
    while (tokens.size() > 1 && tokens.get(tokens.size() - 2).matches(";")) {
      tokens.removeLast();
      Token semicolon = tokens.removeLast();
      tokens.add(new Token(Token.Kind.END, "", semicolon.start(), semicolon.end()));
    }
    for (Token token : tokens) {
      if (token.kind() == Token.Kind.PUNCTUATION && token.matches(";")) {
        throw SqlErrors.createSyntaxError(
            token.start(), "cannot insert multiple commands into a prepared statement");
      }
    }
    return tokens;
  }

  private static <T> T reportErrors(String source, Supplier<T> action) {
    try {
      return action.get();
    } catch (SqlException error) {
      throw SqlErrors.convertPosition(error, source);
    } catch (StackOverflowError _) {
      // The nesting limit holds for each text, but views and common tables can stack several.
      throw SqlLimit.NESTING_DEPTH.createError();
    }
  }
}
