package dev.shunter.connector.neo4j.cypher;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.neo4j.bolt.Structure;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.connector.LikeRegexes;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** The parts of one call, for its translator. */
abstract class CallArguments {
  final ExpressionTranslator translator;
  final StatementContext context;
  final Expression.Call call;
  final String name;
  final List<Expression> arguments;
  final Type type;

  CallArguments(ExpressionTranslator translator, Expression.Call call) {
    this.translator = translator;
    this.call = call;
    context = translator.getContext();
    name = call.function().getName();
    arguments = call.arguments();
    type = call.type();
  }

  final String getSignature() {
    return name + "/" + arguments.size();
  }

  final String getText(int argumentIndex) {
    return translator.translateToText(arguments.get(argumentIndex));
  }

  @SuppressWarnings("unchecked")
  final <T> T getConstant(int argumentIndex, T typicalValue) {
    Object value = context.evaluateConstant(arguments.get(argumentIndex), typicalValue);
    if (value == null) {
      throw new UnsupportedPushdownException("a NULL argument of " + name);
    }
    return (T) value;
  }
}
