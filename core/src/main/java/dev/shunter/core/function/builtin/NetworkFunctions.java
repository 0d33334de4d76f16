package dev.shunter.core.function.builtin;

import dev.shunter.core.conversion.NetworkAddress;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.type.Type;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** The operators and functions of inet and cidr. */
final class NetworkFunctions {
  private NetworkFunctions() {}

  static void defineAll(FunctionDefinitions fallible) {
    FunctionDefinitions total = fallible.withFailureMode(FailureMode.NEVER);
    defineContainment(total, "<<", difference -> difference > 0);
    defineContainment(total, "<<=", difference -> difference >= 0);
    defineContainment(total, ">>", difference -> difference < 0);
    defineContainment(total, ">>=", difference -> difference <= 0);
    defineContainment(total, "&&", _ -> true);
    defineUnary(total, "host(inet) text", NetworkAddress::formatHost);
    defineUnary(total, "masklen(inet) int4", NetworkAddress::prefixLength);
    defineUnary(
        total,
        "family(inet) int4",
        value -> value.bitCount() == NetworkAddress.IPV4_BIT_COUNT ? 4 : 6);
    defineUnary(total, "network(inet) cidr", value -> value.getNetwork().format(Type.CIDR));
    defineUnary(
        total,
        "broadcast(inet) inet",
        value -> value.withAddress(value.address().or(value.getHostMask())).format(Type.INET));
    defineUnary(
        total, "hostmask(inet) inet", value -> value.withAddress(value.getHostMask()).formatHost());
    defineUnary(
        total,
        "netmask(inet) inet",
        value ->
            value.withAddress(value.withPrefixLength(0).getHostMask()).getNetwork().formatHost());
    fallible.define(
        "set_masklen(inet, int4) inet",
        (String value, Long length) -> setPrefixLength(value, length).format(Type.INET));
    fallible.define(
        "set_masklen(cidr, int4) cidr",
        (String value, Long length) ->
            setPrefixLength(value, length).getNetwork().format(Type.CIDR));
  }

  private static void defineUnary(
      FunctionDefinitions definitions, String signature, Function<NetworkAddress, Object> body) {
    definitions.define(signature, (String value) -> body.apply(NetworkAddress.parse(value)));
  }

  /** {@code condition} tests the left prefix length minus the right one. */
  private static void defineContainment(
      FunctionDefinitions definitions, String symbol, IntPredicate condition) {
    definitions.define(
        symbol + "(inet, inet) bool",
        (String leftText, String rightText) -> {
          NetworkAddress left = NetworkAddress.parse(leftText);
          NetworkAddress right = NetworkAddress.parse(rightText);
          return left.overlapsWith(right)
              && condition.test(left.prefixLength() - right.prefixLength());
        });
  }

  private static NetworkAddress setPrefixLength(String text, long length) {
    NetworkAddress value = NetworkAddress.parse(text);
    if (length < -1 || length > value.bitCount()) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid mask length: " + length);
    }
    return value.withPrefixLength(length < 0 ? value.bitCount() : (int) length);
  }
}
