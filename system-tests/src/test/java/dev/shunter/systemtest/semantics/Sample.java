package dev.shunter.systemtest.semantics;

import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.text.Quoting;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;

/** A value in its text form, which is null for NULL. */
record Sample(Type type, String text) {
  String formatSql() {
    String literal = Quoting.quoteLiteral(text);
    return type.kind() == TypeKind.UNKNOWN
        ? literal
        : "(" + literal + "::" + Types.formatName(type) + ")";
  }

  Object parse(EvaluationContext context) {
    return text == null ? null : TextCodec.parse(type, text, context.timeZone());
  }
}
