package dev.shunter.connector.neo4j.cypher;

import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.type.Type;
import java.util.List;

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
