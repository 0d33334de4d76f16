package dev.shunter.core.conversion;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.ByteOutput;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.math.BigInteger;
import java.net.Inet6Address;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A value of type inet or cidr.
 *
 * @param bitCount 32 for IPv4, 128 for IPv6
 * @param address the unsigned address
 */
public record NetworkAddress(int bitCount, BigInteger address, int prefixLength)
    implements Comparable<NetworkAddress> {
  public static final int IPV4_BIT_COUNT = 32;
  private static final int IPV6_BIT_COUNT = 128;
  private static final int IPV6_GROUP_COUNT = 8;
  private static final int IPV4_WIRE_FAMILY = 2;
  private static final Pattern IPV4_SYNTAX =
      Pattern.compile("(\\d{1,3}(?:\\.\\d{1,3}){0,3})(?:/(\\d{1,3}))?");
  private static final Pattern IPV6_SYNTAX =
      Pattern.compile("(\\p{XDigit}{0,4}:[\\p{XDigit}:.]+)(?:/(0|[1-9]\\d{0,2}))?");

  /** Parses the boxed value of either type. */
  public static NetworkAddress parse(String text) {
    return parse(Type.INET, text);
  }

  /** Parses the input of {@code type}, or raises 22P02. */
  static NetworkAddress parse(Type type, String text) {
    boolean isCidr = type.kind() == TypeKind.CIDR;
    NetworkAddress value = text.indexOf(':') < 0 ? parseIpv4(text, isCidr) : parseIpv6(text);
    if (value == null || value.prefixLength > value.bitCount) {
      throw Types.createSyntaxError(type, text);
    }
    if (isCidr && !value.equals(value.getNetwork())) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION, "invalid cidr value: \"" + text + "\"");
    }
    return value;
  }

  private static @Nullable NetworkAddress parseIpv4(String text, boolean isCidr) {
    Matcher matcher = IPV4_SYNTAX.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    String[] octets = matcher.group(1).split("\\.", -1);
    long bits = 0;
    for (int index = 0; index < 4; index++) {
      int octet = index < octets.length ? Integer.parseInt(octets[index]) : 0;
      if (octet > 255) {
        return null;
      }
      bits = (bits << Byte.SIZE) | octet;
    }
    int prefixLength =
        matcher.group(2) != null
            ? Integer.parseInt(matcher.group(2))
            : isCidr ? getClassfulPrefixLength(bits >> 24, octets.length) : IPV4_BIT_COUNT;
    return !isCidr && prefixLength / Byte.SIZE > octets.length
        ? null
        : new NetworkAddress(IPV4_BIT_COUNT, BigInteger.valueOf(bits), prefixLength);
  }

  private static int getClassfulPrefixLength(long firstOctet, int octetCount) {
    if (firstOctet == 224 && octetCount == 1) {
      return 4;
    }
    int classOctetCount =
        firstOctet >= 240
            ? 4
            : firstOctet >= 224 ? 1 : firstOctet >= 192 ? 3 : firstOctet >= 128 ? 2 : 1;
    return Byte.SIZE * Math.max(classOctetCount, octetCount);
  }

  private static @Nullable NetworkAddress parseIpv6(String text) {
    Matcher matcher = IPV6_SYNTAX.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    byte[] bytes;
    try {
      bytes = Inet6Address.ofLiteral(matcher.group(1)).getAddress();
    } catch (IllegalArgumentException _) {
      return null;
    }
    // The JDK reduces an IPv4-mapped address to its last four bytes.
    BigInteger mappedPrefix = BigInteger.valueOf(bytes.length == 4 ? 0xffff_0000_0000L : 0);
    return new NetworkAddress(
        IPV6_BIT_COUNT,
        new BigInteger(1, bytes).or(mappedPrefix),
        matcher.group(2) == null ? IPV6_BIT_COUNT : Integer.parseInt(matcher.group(2)));
  }

  /** Reads the binary wire form. */
  static NetworkAddress read(Type type, ByteBuffer input) {
    int bitCount = input.get() == IPV4_WIRE_FAMILY ? IPV4_BIT_COUNT : IPV6_BIT_COUNT;
    int prefixLength = input.get() & 0xff;
    input.get();
    byte[] bytes = new byte[bitCount / Byte.SIZE];
    if (input.get() != bytes.length || prefixLength > bitCount) {
      throw BinaryCodec.createFormatError(type);
    }
    input.get(bytes);
    NetworkAddress value = new NetworkAddress(bitCount, new BigInteger(1, bytes), prefixLength);
    if (type.kind() == TypeKind.CIDR && !value.equals(value.getNetwork())) {
      throw BinaryCodec.createFormatError(type);
    }
    return value;
  }

  void write(Type type, ByteOutput output) {
    output.writeByte(IPV4_WIRE_FAMILY + (bitCount == IPV4_BIT_COUNT ? 0 : 1));
    output.writeByte(prefixLength);
    output.writeByte(type.kind() == TypeKind.CIDR ? 1 : 0);
    output.writeByte(bitCount / Byte.SIZE);
    for (int shift = bitCount - Integer.SIZE; shift >= 0; shift -= Integer.SIZE) {
      output.writeInt(address.shiftRight(shift).intValue());
    }
  }

  /** Returns the boxed value of {@code type}, which is its text form. */
  public String format(Type type) {
    return type.kind() == TypeKind.INET && prefixLength == bitCount ? formatHost() : toString();
  }

  /** Returns the address without its prefix length. */
  public String formatHost() {
    if (bitCount == IPV4_BIT_COUNT) {
      return formatLastOctets();
    }
    List<String> groups = new ArrayList<>(IPV6_GROUP_COUNT);
    int gapStart = 0;
    int gapLength = 0;
    int zeroCount = 0;
    for (int shift = bitCount - Short.SIZE; shift >= 0; shift -= Short.SIZE) {
      int group = address.shiftRight(shift).intValue() & 0xffff;
      groups.add(Integer.toHexString(group));
      zeroCount = group == 0 ? zeroCount + 1 : 0;
      if (zeroCount > gapLength) {
        gapLength = zeroCount;
        gapStart = groups.size() - zeroCount;
      }
    }
    if (gapLength < 2) {
      return String.join(":", groups);
    }
    if (gapStart == 0 && (gapLength == 6 || (gapLength == 5 && groups.get(5).equals("ffff")))) {
      return (gapLength == 6 ? "::" : "::ffff:") + formatLastOctets();
    }
    return String.join(":", groups.subList(0, gapStart))
        + "::"
        + String.join(":", groups.subList(gapStart + gapLength, IPV6_GROUP_COUNT));
  }

  private String formatLastOctets() {
    int bits = address.intValue();
    return (bits >>> 24)
        + "."
        + ((bits >> 16) & 0xff)
        + "."
        + ((bits >> 8) & 0xff)
        + "."
        + (bits & 0xff);
  }

  /** Returns the mask of the bits after the prefix. */
  public BigInteger getHostMask() {
    return BigInteger.ONE.shiftLeft(bitCount - prefixLength).subtract(BigInteger.ONE);
  }

  public NetworkAddress getNetwork() {
    return withAddress(address.andNot(getHostMask()));
  }

  public NetworkAddress withAddress(BigInteger newAddress) {
    return new NetworkAddress(bitCount, newAddress, prefixLength);
  }

  public NetworkAddress withPrefixLength(int newPrefixLength) {
    return new NetworkAddress(bitCount, address, newPrefixLength);
  }

  /** Tests whether either network contains the other. */
  public boolean overlapsWith(NetworkAddress other) {
    return compareCommonPrefix(other) == 0;
  }

  @Override
  public int compareTo(NetworkAddress other) {
    int order = compareCommonPrefix(other);
    if (order != 0) {
      return order;
    }
    return prefixLength != other.prefixLength
        ? prefixLength - other.prefixLength
        : address.compareTo(other.address);
  }

  private int compareCommonPrefix(NetworkAddress other) {
    if (bitCount != other.bitCount) {
      return bitCount - other.bitCount;
    }
    int shift = bitCount - Math.min(prefixLength, other.prefixLength);
    return address.shiftRight(shift).compareTo(other.address.shiftRight(shift));
  }

  /** Returns the result of a cast to text, which always has the prefix length. */
  @Override
  public String toString() {
    return formatHost() + "/" + prefixLength;
  }
}
