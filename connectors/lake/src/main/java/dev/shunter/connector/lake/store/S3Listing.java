package dev.shunter.connector.lake.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.net.URLDecoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/**
 * One response of ListObjectsV2.
 *
 * @param continuationToken null in the last response
 */
record S3Listing(List<StoredObject> objects, @Nullable String continuationToken) {
  private static final XMLInputFactory XML_FACTORY = createXmlFactory();

  boolean isEmpty() {
    return objects.isEmpty() && continuationToken == null;
  }

  static S3Listing parseListing(byte[] body) throws XMLStreamException {
    XMLStreamReader reader = XML_FACTORY.createXMLStreamReader(new ByteArrayInputStream(body));
    reader.nextTag();
    if (!reader.getLocalName().startsWith("ListBucket")) {
      throw new XMLStreamException("the root element is " + reader.getLocalName());
    }
    List<StoredObject> objects = new ArrayList<>();
    Map<String, String> fields = new HashMap<>();
    while (reader.hasNext()) {
      int event = reader.next();
      if (event == XMLStreamConstants.START_ELEMENT) {
        String name = reader.getLocalName();
        switch (name) {
          case "Key",
              "Prefix",
              "LastModified",
              "Size",
              "ETag",
              "IsTruncated",
              "NextContinuationToken",
              "EncodingType" ->
              fields.put(name, reader.getElementText());
          default -> {}
        }
      } else if (event == XMLStreamConstants.END_ELEMENT
          && reader.getLocalName().equals("Contents")) {
        objects.add(
            new StoredObject(
                takeField(fields, "Key"),
                Long.parseLong(takeField(fields, "Size")),
                takeField(fields, "ETag"),
                Instant.parse(takeField(fields, "LastModified")).toEpochMilli()));
      } else if (event == XMLStreamConstants.END_ELEMENT
          && reader.getLocalName().equals("CommonPrefixes")) {
        objects.add(StoredObject.createDirectory(takeField(fields, "Prefix")));
      }
    }
    if ("url".equals(fields.get("EncodingType"))) {
      objects.replaceAll(object -> object.withPath(URLDecoder.decode(object.path(), UTF_8)));
    }
    return new S3Listing(
        objects,
        "true".equals(fields.get("IsTruncated"))
            ? takeField(fields, "NextContinuationToken")
            : null);
  }

  private static String takeField(Map<String, String> fields, String name)
      throws XMLStreamException {
    String value = fields.remove(name);
    if (value == null) {
      throw new XMLStreamException("the element " + name + " is missing");
    }
    return value;
  }

  private static XMLInputFactory createXmlFactory() {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    return factory;
  }
}
