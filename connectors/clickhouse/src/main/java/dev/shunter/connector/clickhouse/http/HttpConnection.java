package dev.shunter.connector.clickhouse.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.connector.clickhouse.format.ExternalTable;
import dev.shunter.connector.sql.network.BackendConnection;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.type.ByteOutput;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.net.URLEncoder;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.http.protocol.HttpCoreContext;

/** A keep-alive connection to ClickHouse's HTTP interface, which blocks the calling thread. */
final class HttpConnection extends BackendConnection {
  private static final int MAXIMUM_ERROR_LENGTH = 64 * 1024;

  /** Below the default http_max_field_value_size. ClickHouse concatenates the fields of a query. */
  private static final int MAXIMUM_FIELD_LENGTH = 120_000;

  private static final Http1Config CONFIGURATION =
      Http1Config.custom().setBufferSize(64 * 1024).build();

  private final Endpoint endpoint;
  private final String authorization;
  private final DefaultBHttpClientConnection http = new DefaultBHttpClientConnection(CONFIGURATION);
  private final Consumer<String> serverNameListener;
  private boolean isReusable;
  private String serverName = "";

  /**
   * @param serverNameListener receives the name of the server that sent a response
   */
  HttpConnection(Endpoint endpoint, String authorization, Consumer<String> serverNameListener) {
    this.serverNameListener = serverNameListener;
    this.endpoint = endpoint;
    this.authorization = authorization;
  }

  /** Returns the name of the server that sent the latest response; empty if it is unknown. */
  String getServerName() {
    return serverName;
  }

  /** Tests whether the server keeps the connection open after the last response. */
  boolean isReusable() {
    return isReusable;
  }

  /**
   * Sends a statement and returns the response's body, which throws if the stream is cut.
   *
   * @param parameters the URL's query string
   * @param readTimeoutMillis 0 for no limit
   */
  InputStream sendQuery(Query query, String parameters, int readTimeoutMillis) throws IOException {
    if (!isOpened()) {
      endpoint.connectSocket(
          socket,
          readTimeoutMillis == 0 ? Endpoint.SESSION_CONNECT_TIMEOUT_MILLIS : readTimeoutMillis);
      http.bind(endpoint.secureSocket(socket));
    }
    socket.setSoTimeout(readTimeoutMillis);
    ClassicHttpRequest request = createRequest(query, parameters);
    try {
      http.sendRequestHeader(request);
      http.sendRequestEntity(request);
      http.flush();
      ClassicHttpResponse response = http.receiveResponseHeader();
      // The parser takes the end of the stream for the end of the headers, and then of the body.
      if (!response.containsHeader(HttpHeaders.TRANSFER_ENCODING)
          && !response.containsHeader(HttpHeaders.CONTENT_LENGTH)) {
        throw new EOFException(
            "the response is cut, or has neither Transfer-Encoding nor Content-Length");
      }
      if (response.getFirstHeader("X-ClickHouse-Server-Display-Name") instanceof Header name) {
        serverName = name.getValue();
        serverNameListener.accept(serverName);
      }
      http.receiveResponseEntity(response);
      isReusable =
          DefaultConnectionReuseStrategy.INSTANCE.keepAlive(
              request, response, HttpCoreContext.create());
      InputStream body = response.getEntity().getContent();
      if (response.getCode() == HttpStatus.SC_OK) {
        return body;
      }
      ServerErrorException error =
          ServerErrorException.findError(
              new String(body.readNBytes(MAXIMUM_ERROR_LENGTH), ISO_8859_1));
      throw error == null ? new ProtocolException("HTTP status " + response.getCode()) : error;
    } catch (HttpException exception) {
      throw new IOException("the server does not speak HTTP", exception);
    }
  }

  private ClassicHttpRequest createRequest(Query query, String parameters) {
    StringBuilder target = new StringBuilder("/?").append(parameters);
    ByteOutput body = new ByteOutput(query.text().length());
    String contentType = "text/plain; charset=UTF-8";
    if (query.tables().isEmpty()) {
      body.writeUtf8(query.text());
    } else {
      // The boundary is unpredictable, so that no value can end its part.
      String boundary = UUID.randomUUID().toString();
      String header = "--" + boundary + "\r\nContent-Disposition: form-data; name=";
      contentType = "multipart/form-data; boundary=" + boundary;
      byte[] text = query.text().getBytes(UTF_8);
      for (int offset = 0; offset < text.length; offset += MAXIMUM_FIELD_LENGTH) {
        body.writeUtf8(header + "\"query\"\r\n\r\n");
        body.writeBytes(text, offset, Math.min(MAXIMUM_FIELD_LENGTH, text.length - offset));
        body.writeUtf8("\r\n");
      }
      for (ExternalTable table : query.tables()) {
        target.append('&').append(table.name()).append("_format=RowBinary&").append(table.name());
        target.append("_structure=").append(URLEncoder.encode(table.structure(), UTF_8));
        body.writeUtf8(header + "\"%1$s\"; filename=\"%1$s\"\r\n\r\n".formatted(table.name()));
        body.writeBytes(table.content().getArray(), 0, table.content().size());
        body.writeUtf8("\r\n");
      }
      body.writeUtf8("--" + boundary + "--\r\n");
    }
    ClassicHttpRequest request = new BasicClassicHttpRequest("POST", "/");
    request.setPath(target.toString());
    request.addHeader(HttpHeaders.HOST, endpoint);
    request.addHeader(HttpHeaders.AUTHORIZATION, authorization);
    request.addHeader(HttpHeaders.CONTENT_TYPE, contentType);
    request.addHeader(HttpHeaders.CONTENT_LENGTH, body.size());
    request.setEntity(new ByteArrayEntity(body.getArray(), 0, body.size(), null));
    return request;
  }
}
