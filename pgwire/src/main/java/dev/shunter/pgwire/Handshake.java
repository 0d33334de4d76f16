package dev.shunter.pgwire;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.io.IOException;
import java.net.Socket;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The start of a connection: encryption, the startup message and authentication. */
final class Handshake {
  /** The limit for every message of a client that has not authenticated, as in PostgreSQL. */
  static final int MESSAGE_BYTE_LIMIT = 10_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(Handshake.class);
  private static final int CANCEL_REQUEST = 80877102;
  private static final int SSL_REQUEST = 80877103;
  private static final int GSS_ENCRYPTION_REQUEST = 80877104;
  private static final int PROTOCOL_3_0 = 3 << 16;
  private static final int AUTHENTICATION_CLEARTEXT = 3;

  private final PgServer server;
  private final Socket socket;
  private final MessageReader reader;
  private final MessageWriter writer;
  private @Nullable X509Certificate serverCertificate;

  /** An authenticated client. */
  record Result(Map<String, String> startupParameters, Login login) {}

  Handshake(PgServer server, Socket socket, MessageReader reader, MessageWriter writer) {
    this.server = server;
    this.socket = socket;
    this.reader = reader;
    this.writer = writer;
  }

  /** Returns null after a CancelRequest. */
  @Nullable Result negotiate() throws IOException {
    attachStreams(socket);
    boolean isSslRequested = false;
    boolean isGssRequested = false;
    while (true) {
      Message message = reader.readStartupMessage(MESSAGE_BYTE_LIMIT);
      int code = message.readInt32();
      if (code == SSL_REQUEST && !isSslRequested) {
        isSslRequested = true;
        negotiateTls();
      } else if (code == GSS_ENCRYPTION_REQUEST && !isGssRequested) {
        isGssRequested = true;
        writer.writeByte('N').flush();
      } else if (code == CANCEL_REQUEST) {
        int processId = message.readInt32();
        int secretKey = message.readInt32();
        if (!server.cancelStatement(processId, secretKey)) {
          server.getFactory().forwardCancelRequest(processId, secretKey);
        }
        return null;
      } else {
        Map<String, String> parameters = readParameters(code, message);
        return new Result(parameters, authenticateUser(parameters.getOrDefault("user", "")));
      }
    }
  }

  private void negotiateTls() throws IOException {
    SSLContext context = server.getOptions().tlsContext();
    if (context == null) {
      writer.writeByte('N').flush();
      return;
    }
    if (reader.hasBufferedInput()) {
      throw Message.createViolation("received unencrypted data after SSL request");
    }
    writer.writeByte('S').flush();
    SSLSocket tlsSocket = (SSLSocket) context.getSocketFactory().createSocket(socket, null, true);
    tlsSocket.startHandshake();
    serverCertificate = (X509Certificate) tlsSocket.getSession().getLocalCertificates()[0];
    attachStreams(tlsSocket);
  }

  private void attachStreams(Socket transport) throws IOException {
    reader.setInput(transport.getInputStream());
    writer.setOutput(transport.getOutputStream());
  }

  private Map<String, String> readParameters(int version, Message message) {
    if (version >>> 16 != 3) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "unsupported frontend protocol %s.%s: server supports 3.0"
              .formatted(version >>> 16, version & 0xffff));
    }
    Map<String, String> parameters = new LinkedHashMap<>();
    List<String> protocolExtensions = new ArrayList<>();
    for (String name = message.readString(); !name.isEmpty(); name = message.readString()) {
      String value = message.readString();
      if (name.startsWith("_pq_.")) {
        protocolExtensions.add(name);
      } else {
        parameters.put(name, value);
      }
    }
    message.requireEnd();
    if (version != PROTOCOL_3_0 || !protocolExtensions.isEmpty()) {
      writer.begin('v').writeInt32(PROTOCOL_3_0).writeInt32(protocolExtensions.size());
      protocolExtensions.forEach(writer::writeString);
      writer.end();
    }
    return Collections.unmodifiableMap(parameters);
  }

  private Login authenticateUser(String user) throws IOException {
    if (user.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "no PostgreSQL user name specified in startup packet");
    }
    if (server.getOptions().tlsContext() != null && serverCertificate == null) {
      throw new SqlException(
              SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "this server requires TLS")
          .withHint("Connect with sslmode=require, verify-ca or verify-full.");
    }
    Login login = server.getFactory().beginLogin(user);
    if (login.isPasswordRequired() && !verifyPassword(user, login)) {
      LOGGER
          .atWarn()
          .addKeyValue("user", user)
          .addKeyValue("client_address", socket.getInetAddress().getHostAddress())
          .log("Password authentication failed");
      throw new SqlException(
          SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + user + "\"");
    }
    writer.begin('R').writeInt32(0).end();
    return login;
  }

  private boolean verifyPassword(String user, Login login) throws IOException {
    Predicate<String> cleartextCheck = login.findCleartextCheck();
    if (cleartextCheck == null) {
      return new ScramExchange(reader, writer, serverCertificate)
          .verifyUser(user, login.findVerifier());
    }
    if (serverCertificate == null && !socket.getInetAddress().isLoopbackAddress()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "the password of user \"" + user + "\" is accepted only over TLS or from loopback");
    }
    writer.begin('R').writeInt32(AUTHENTICATION_CLEARTEXT).end();
    writer.flush();
    Message response = reader.readMessage(MESSAGE_BYTE_LIMIT);
    if (response.getType() != 'p') {
      throw Message.createViolation(
          "expected password response, got message type " + response.getType());
    }
    return cleartextCheck.test(response.readString());
  }
}
