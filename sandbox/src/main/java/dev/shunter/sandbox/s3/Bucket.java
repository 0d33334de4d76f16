package dev.shunter.sandbox.s3;

import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** A directory as an S3 bucket. */
record Bucket(Path directory) {
  private static final int MAXIMUM_PAGE_KEY_COUNT = 1000;

  static String formatEntityTag(BasicFileAttributes attributes) {
    return '"'
        + Long.toHexString(attributes.lastModifiedTime().toInstant().getEpochSecond())
        + Integer.toHexString(attributes.lastModifiedTime().toInstant().getNano())
        + "-"
        + Long.toHexString(attributes.size())
        + '"';
  }

  /** Returns the path of a key, which need not exist but cannot leave the bucket. */
  Path resolveKey(String key) throws S3Exception {
    Path path = directory.resolve(key.replace('\0', ' ')).normalize();
    if (!path.startsWith(directory)) {
      throw new S3Exception(400, "InvalidURI");
    }
    return path;
  }

  /** Creates or replaces an object atomically. Empty {@code content} deletes it. */
  void putObject(String key, InputStream content) throws IOException, S3Exception {
    Path target = resolveKey(key);
    byte[] bytes = content.readAllBytes();
    if (bytes.length == 0) {
      Files.delete(target);
      return;
    }
    Path file = Files.write(Files.createTempFile(directory.getParent(), ".upload-", null), bytes);
    Files.createDirectories(target.getParent());
    Files.move(file, target, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Answers ListObjectsV2. A continuation token is the last key returned. */
  String formatListing(Map<String, String> parameters) throws IOException, S3Exception {
    String maximumKeyCount = parameters.getOrDefault("max-keys", "1000");
    String delimiter = parameters.getOrDefault("delimiter", "");
    if (!"2".equals(parameters.get("list-type")) || !delimiter.matches("/?")) {
      throw new S3Exception(501, "NotImplemented");
    }
    if (!maximumKeyCount.matches("\\d{1,9}")) {
      throw new S3Exception(400, "InvalidArgument");
    }
    int pageKeyCount = Math.min(Integer.parseInt(maximumKeyCount), MAXIMUM_PAGE_KEY_COUNT);
    boolean isUrlEncoded = "url".equals(parameters.get("encoding-type"));
    String lastKey =
        parameters.getOrDefault("continuation-token", parameters.getOrDefault("start-after", ""));
    NavigableMap<String, BasicFileAttributes> objects =
        findObjects(parameters.getOrDefault("prefix", ""), delimiter.isEmpty())
            .tailMap(lastKey, false);
    StringBuilder xml = new StringBuilder("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
    xml.append("<ListBucketResult xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">");
    appendElement(xml, "KeyCount", Math.min(pageKeyCount, objects.size()));
    appendElement(xml, "IsTruncated", objects.size() > pageKeyCount);
    if (isUrlEncoded) {
      appendElement(xml, "EncodingType", "url");
    }
    for (var object : objects.entrySet().stream().limit(pageKeyCount).toList()) {
      lastKey = object.getKey();
      String key = isUrlEncoded ? URLEncoder.encode(lastKey, StandardCharsets.UTF_8) : lastKey;
      if (object.getValue().isDirectory()) {
        appendElement(xml.append("<CommonPrefixes>"), "Prefix", key);
        xml.append("</CommonPrefixes>");
        continue;
      }
      xml.append("<Contents>");
      appendElement(xml, "Key", key);
      appendElement(
          xml,
          "LastModified",
          object.getValue().lastModifiedTime().toInstant().truncatedTo(ChronoUnit.MILLIS));
      appendElement(xml, "ETag", formatEntityTag(object.getValue()));
      appendElement(xml, "Size", object.getValue().size());
      xml.append("</Contents>");
    }
    if (objects.size() > pageKeyCount) {
      appendElement(xml, "NextContinuationToken", lastKey);
    }
    return xml.append("</ListBucketResult>").toString();
  }

  private NavigableMap<String, BasicFileAttributes> findObjects(String prefix, boolean isRecursive)
      throws IOException, S3Exception {
    NavigableMap<String, BasicFileAttributes> objects = new TreeMap<>();
    Files.walkFileTree(
        resolveKey(prefix.substring(0, prefix.lastIndexOf('/') + 1)),
        Set.of(),
        isRecursive ? Integer.MAX_VALUE : 1,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            String key = file.toString().substring(directory.toString().length() + 1);
            if (key.startsWith(prefix)) {
              objects.put(attributes.isDirectory() ? key + "/" : key, attributes);
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException exception)
              throws IOException {
            if (Files.exists(file)) {
              throw exception;
            }
            return FileVisitResult.CONTINUE;
          }
        });
    return objects;
  }

  private static void appendElement(StringBuilder xml, String name, Object value) {
    String text = value.toString().replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    xml.append('<').append(name).append('>').append(text).append("</").append(name).append('>');
  }
}
