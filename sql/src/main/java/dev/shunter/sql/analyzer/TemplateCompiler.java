package dev.shunter.sql.analyzer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.core.catalog.RecordingCatalog;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.function.FunctionRegistry;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.sql.AnalysisContext;
import dev.shunter.sql.OutputSource;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.TemplateEnvironment;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.ViewBarriers;
import dev.shunter.sql.binder.BindingContext;
import dev.shunter.sql.binder.BoundQuery;
import dev.shunter.sql.binder.CollationResolver;
import dev.shunter.sql.binder.MissingRowMarkerException;
import dev.shunter.sql.binder.QueryBinder;
import dev.shunter.sql.binder.SettingChanges;
import dev.shunter.sql.binder.WriteBinder;
import dev.shunter.sql.lexer.Fingerprint;
import dev.shunter.sql.parameter.LiteralDependencies;
import dev.shunter.sql.parameter.ParameterProgram;
import dev.shunter.sql.parameter.ParameterTable;
import dev.shunter.sql.rewrite.DivisionOperands;
import dev.shunter.sql.rewrite.PlanNormalizer;
import dev.shunter.sql.syntax.Command;
import dev.shunter.sql.syntax.Query;
import dev.shunter.sql.syntax.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Binds and normalizes a parsed query to a template. */
final class TemplateCompiler {
  /** A template, with what it assumes about the literals of its text. */
  record Compiled(QueryTemplate template, LiteralDependencies dependencies) {}

  private TemplateCompiler() {}

  static Compiled compileTemplate(
      Command command,
      Fingerprint fingerprint,
      AnalysisContext context,
      TemplateEnvironment environment,
      FunctionRegistry functions,
      Laziness laziness) {
    try {
      return compileTemplate(
          command, fingerprint, context, environment, functions, laziness, false);
    } catch (MissingRowMarkerException _) {
      return compileTemplate(command, fingerprint, context, environment, functions, laziness, true);
    }
  }

  private static Compiled compileTemplate(
      Command command,
      Fingerprint fingerprint,
      AnalysisContext context,
      TemplateEnvironment environment,
      FunctionRegistry functions,
      Laziness laziness,
      boolean hasRowMarkers) {
    ParameterTable parameters = new ParameterTable(fingerprint, context.parameterTypes());
    PlanFactory factory = new PlanFactory(functions, parameters, laziness);
    RecordingCatalog catalog = new RecordingCatalog(context.catalog());
    BindingContext binding =
        new BindingContext(context.withCatalog(catalog), factory, environment.hasViewBarriers());
    if (hasRowMarkers) {
      binding.enableRowMarkers();
    }
    WriteBinder writeBinder =
        command instanceof Write write ? new WriteBinder(binding, write) : null;
    BoundQuery bound;
    try {
      bound =
          writeBinder == null
              ? new QueryBinder(binding).bindQuery((Query) command)
              : writeBinder.bindQuery();
    } catch (SqlException error) {
      throw binding.hasWidenedColumn() && !environment.hasViewBarriers()
          ? new WidenedViewException(error)
          : error;
    }
    CollationResolver collations = new CollationResolver(factory);
    PlanNode boundPlan =
        collations.resolveNode(
            SettingChanges.applyToPlan(
                binding.defineStatementRelations(bound.projectOutputs(binding)), binding));
    List<OutputSource> outputSources = new ArrayList<>();
    for (Column column : boundPlan.columns()) {
      outputSources.add(
          binding.describeOutput(
              bound.outputs().get(outputSources.size()), collations.getColumnCollation(column)));
    }
    boundPlan = binding.addColumnVerification(boundPlan);
    if (binding.getTables().stream()
        .anyMatch(table -> table.handle() instanceof Table.DerivedTypes)) {
      boundPlan = DivisionOperands.addTypeVerification(boundPlan, factory);
    }
    PlanNormalizer.NormalForms normalized =
        PlanNormalizer.normalizePlan(
            boundPlan, factory, environment.hasFixedOffset(), environment.isUtc());
    PlanNode plan = normalized.forms().getDefaultPlan();
    List<Expression> expressions =
        normalized.forms().plans().values().stream()
            .flatMap(form -> PlanExpressions.getAll(form).stream())
            .toList();
    ParameterProgram program = parameters.createProgram(expressions);
    LiteralDependencies dependencies = parameters.getDependencies();
    // A declared enum parameter depends on its type's labels, even if no table of the query does.
    program.getClientTypes().forEach(type -> EnumTypes.updateLabels(type, catalog));
    List<?> tableDefinitions =
        binding.getTables().stream().map(table -> List.of(table, table.columns())).toList();
    QueryTemplate.Description description =
        new QueryTemplate.Description(
            fingerprint.text(),
            List.copyOf(bound.names()),
            outputSources,
            program,
            factory.getColumnCount(),
            binding.getTables(),
            binding.getRelationUses(),
            binding.getViews(),
            binding.getNestedViews(),
            binding.getTables().stream().anyMatch(InferredSchema::isInferred)
                ? DivisionOperands.findColumnIndexes(boundPlan, factory)
                : Map.of(),
            List.of(tableDefinitions, binding.getViews()).toString().hashCode(),
            normalized.barrierVerdicts(),
            catalog.createDependencies(),
            writeBinder == null ? null : writeBinder.getTableWrite());
    // The catalog version is local to a node, so the tables' definitions take its place.
    List<Object> identity =
        List.of(
            fingerprint.text(),
            dependencies.observeSlots(fingerprint.slots()),
            environment.hasFixedOffset(),
            program.getClientTypes(),
            tableDefinitions,
            binding.getViews());
    if (writeBinder != null) {
      identity = List.of(identity, writeBinder.getTableWrite().table().columns());
    }
    UUID digest = UUID.nameUUIDFromBytes(identity.toString().getBytes(UTF_8));
    long hash =
        digest.getMostSignificantBits()
            ^ digest.getLeastSignificantBits()
            ^ laziness.ordinal()
            ^ (ViewBarriers.containsBarrier(plan) ? Long.MIN_VALUE : 0);
    return new Compiled(
        new QueryTemplate(description, normalized.forms(), hash, program.getParameterCount()),
        dependencies);
  }
}
