package dev.shunter.connector.postgresql.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.exception.ScramException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Answers the authentication requests of one connection: trust, password, MD5 and SCRAM. */
final class Authenticator {
  private static final int PROTOCOL_VERSION = 3 << 16;
  private static final int SUCCESS = 0;
  private static final int CLEARTEXT_PASSWORD = 3;
  private static final int MD5_PASSWORD = 5;
  private static final int SASL = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;

  private final Login login;
  private final MessageReader reader;
  private final MessageWriter writer;

  /** Set until the server has proved that it knows the password. */
  private @Nullable ScramClient scram;

  Authenticator(Login login, MessageReader reader, MessageWriter writer) {
    this.login = login;
    this.reader = reader;
    this.writer = writer;
  }

  /**
   * Sends the startup message, and returns when the server is ready.
   *
   * @param messageHandler receives the type of each other message, while it is the current one
   */
  void logIn(OutputStream output, Map<String, String> addedParameters, IntConsumer messageHandler)
      throws IOException {
    Map<String, String> parameters = new HashMap<>(addedParameters);
    parameters.put("user", login.user());
    parameters.put("database", login.database());
    parameters.put("client_encoding", "UTF8");
    parameters.putIfAbsent("application_name", "shunter");
    writer.beginUntypedMessage().writeInt(PROTOCOL_VERSION);
    parameters.forEach((name, value) -> writer.writeString(name).writeString(value));
    writer.writeByte(0).endMessage();
    for (char type = 0; type != 'Z'; ) {
      writer.flushTo(output);
      type = reader.readMessage();
      switch (type) {
        case 'R' -> answerRequest();
        case 'E' -> throw reader.readError();
        default -> messageHandler.accept(type);
      }
    }
  }

  /** Buffers the answer, if any, to the current Authentication message. */
  private void answerRequest() throws IOException {
    int method = reader.getBody().getInt();
    try {
      switch (method) {
        case SUCCESS -> {
          if (scram != null) {
            throw new ProtocolException("the server did not complete SCRAM authentication");
          }
        }
        case CLEARTEXT_PASSWORD -> writer.beginMessage('p').writeString(getPassword()).endMessage();
        case MD5_PASSWORD -> {
          String secret = computeMd5(getPassword(), login.user().getBytes(UTF_8));
          String response = "md5" + computeMd5(secret, reader.readRemainingBytes());
          writer.beginMessage('p').writeString(response).endMessage();
        }
        case SASL -> startScram();
        case SASL_CONTINUE -> {
          requireNonNull(scram).serverFirstMessage(new String(reader.readRemainingBytes(), UTF_8));
          byte[] response = scram.clientFinalMessage().toString().getBytes(UTF_8);
          writer.beginMessage('p').writeBytes(response).endMessage();
        }
        case SASL_FINAL -> {
          requireNonNull(scram).serverFinalMessage(new String(reader.readRemainingBytes(), UTF_8));
          scram = null;
        }
        default ->
            throw new ProtocolException("authentication method " + method + " is not supported");
      }
    } catch (ScramException | NoSuchAlgorithmException exception) {
      throw new IOException("authentication failed: " + exception.getMessage(), exception);
    }
  }

  private void startScram() throws IOException {
    List<String> mechanisms = new ArrayList<>();
    for (String name = reader.readString(); !name.isEmpty(); name = reader.readString()) {
      mechanisms.add(name);
    }
    // PostgreSQL takes the user from the start-up message and ignores this one.
    scram =
        ScramClient.builder()
            .advertisedMechanisms(mechanisms)
            .username("*")
            .password(getPassword().toCharArray())
            .build();
    byte[] response = scram.clientFirstMessage().toString().getBytes(UTF_8);
    writer.beginMessage('p').writeString(scram.getScramMechanism().getName());
    writer.writeInt(response.length).writeBytes(response).endMessage();
  }

  private String getPassword() throws IOException {
    if (login.password() == null || login.password().isEmpty()) {
      throw new IOException("the server requires a password, and none is configured");
    }
    return login.password();
  }

  private static String computeMd5(String text, byte[] salt) throws NoSuchAlgorithmException {
    MessageDigest digest = MessageDigest.getInstance("MD5");
    digest.update(text.getBytes(UTF_8));
    return HexFormat.of().formatHex(digest.digest(salt));
  }
}
