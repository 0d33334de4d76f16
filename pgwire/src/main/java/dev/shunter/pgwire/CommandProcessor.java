package dev.shunter.pgwire;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.pgwire.Session.TransactionStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The simple and extended query protocols. Responses are buffered until Sync, Flush or an error, so
 * that a pipelined request costs one write.
 */
final class CommandProcessor {
  @FunctionalInterface
  private interface Command {
    void run() throws IOException;
  }

  private static final String VALID_MESSAGE_TYPES = "QPBDECHSFXdcf";

  /** These messages cause no reply by themselves, so they belong to the following statement. */
  private static final String PREPARING_MESSAGE_TYPES = "PBDC";

  private final Connection connection;
  private final Session session;
  private final StatementRegistry registry;
  private final MessageReader reader;
  private final MessageWriter writer;
  private final ResultWriter resultWriter;

  /** The text of the statement that the current message refers to. */
  private String statementText = "";

  /** The portal whose Describe was the previous message, and has not been answered. */
  private @Nullable Portal describedPortal;

  private boolean isSkippingToSync;
  private boolean hasRequestFailed;
  private boolean isOutsideTransaction;
  private boolean isBetweenStatements = true;

  CommandProcessor(
      Connection connection, Session session, MessageReader reader, MessageWriter writer) {
    this.connection = connection;
    this.session = session;
    this.reader = reader;
    this.writer = writer;
    registry = connection.getRegistry();
    resultWriter = new ResultWriter(writer, session, connection::getStatementStartNanos);
  }

  /** Returns after Terminate. A {@code SqlException} that escapes is fatal for the connection. */
  void processMessages(int messageByteLimit) throws IOException {
    finishRequest();
    while (true) {
      Message message = readMessage(messageByteLimit);
      int type = message.getType();
      if (type == 'X') {
        return;
      }
      if (VALID_MESSAGE_TYPES.indexOf(type) < 0) {
        throw Message.createViolation("invalid frontend message type " + type);
      }
      if (type != 'E' && describedPortal != null) {
        runCommand(this::writePendingDescription, false);
      }
      if (type == 'S') {
        finishRequest();
      } else if (!isSkippingToSync) {
        runCommand(() -> processCommand(message), type == 'Q' || type == 'F');
        writer.flushIfFull();
      }
    }
  }

  private Message readMessage(int messageByteLimit) throws IOException {
    boolean isBlocking = !reader.hasBufferedInput();
    if (isBlocking) {
      connection.markWaiting(isOutsideTransaction);
    }
    if (isBetweenStatements) {
      reader.waitForMessage();
      connection.markArrival();
    }
    Message message = reader.readMessage(messageByteLimit);
    isBetweenStatements = PREPARING_MESSAGE_TYPES.indexOf(message.getType()) < 0;
    connection.markProcessing();
    isOutsideTransaction = false;
    connection.throwIfTerminated();
    return message;
  }

  private void processCommand(Message message) throws IOException {
    if ("QPBDE".indexOf(message.getType()) >= 0) {
      session.beginMessage();
    }
    statementText = "";
    if (message.findRejection() instanceof SqlException error) {
      // The message may have replaced these, so a later one must not run their earlier content.
      registry.closePortal("");
      if (message.getType() != 'B') {
        registry.removeStatement("");
      }
      throw error;
    }
    switch (message.getType()) {
      case 'Q' -> processQuery(message);
      case 'P' -> processParse(message);
      case 'B' -> processBind(message);
      case 'D' -> processDescribe(message);
      case 'E' -> processExecute(message);
      case 'C' -> processClose(message);
      case 'H' -> writer.flush();
      case 'F' -> throw SqlException.createUnsupported("the function call message");
      default -> {} // The protocol requires that COPY messages outside a COPY are ignored.
    }
  }

  private void runCommand(Command command, boolean isWholeRequest) throws IOException {
    try {
      command.run();
    } catch (RuntimeException | Error failure) {
      connection.throwIfTerminated();
      reportError(ErrorMessages.convertToSqlException(failure));
      if (!isWholeRequest) {
        isSkippingToSync = true;
        writer.flush();
      }
    }
    if (isWholeRequest) {
      finishRequest();
    }
  }

  private void reportError(SqlException error) throws IOException {
    ErrorMessages.write(writer, ErrorMessages.Severity.ERROR, error);
    session.handleError(error, statementText);
    hasRequestFailed = true;
    describedPortal = null;
  }

  private void updateEncoding() {
    reader.setEncoding(session.getClientEncoding());
    writer.setEncoding(session.getClientEncoding());
  }

  private void finishRequest() throws IOException {
    try {
      session.finishRequest();
    } catch (SqlException commitFailure) {
      statementText = "COMMIT";
      reportError(commitFailure);
      session.finishRequest();
    }
    TransactionStatus status = session.getTransactionStatus();
    isOutsideTransaction = status == TransactionStatus.IDLE;
    if (isOutsideTransaction) {
      registry.finishTransaction(!hasRequestFailed);
    }
    isSkippingToSync = false;
    hasRequestFailed = false;
    updateEncoding();
    connection.finishRequest();
    connection.writePendingParameters();
    char statusCode =
        switch (status) {
          case IDLE -> 'I';
          case IN_TRANSACTION -> 'T';
          case FAILED -> 'E';
        };
    writer.begin('Z').writeByte(statusCode).end();
    writer.flush();
  }

  private void processQuery(Message message) throws IOException {
    String text = message.readString();
    statementText = text;
    message.requireEnd();
    registry.closePortal("");
    registry.removeStatement("");
    List<Supplier<PreparedStatement>> script = session.prepareScript(text);
    if (script.isEmpty()) {
      writer.begin('I').end();
    }
    for (Supplier<PreparedStatement> supplier : script) {
      PreparedStatement statement = supplier.get();
      statementText = statement.getText();
      try {
        if (!statement.getParameterTypes().isEmpty()) {
          throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $1");
        }
        CancellationToken cancellation = connection.beginStatement();
        StatementResult result = statement.execute(List.of(), cancellation);
        updateEncoding();
        sendResult(result, cancellation);
      } finally {
        connection.endStatement();
        statement.close();
      }
      connection.markArrival();
    }
  }

  private void processParse(Message message) {
    String name = message.readString();
    if (name.isEmpty()) {
      registry.removeStatement(name);
    }
    String text = message.readString();
    statementText = text;
    int typeCount = message.readUnsignedInt16();
    List<Type> parameterTypes = new ArrayList<>();
    for (int index = 0; index < typeCount; index++) {
      parameterTypes.add(ParameterDecoder.getDeclaredType(message.readInt32()));
    }
    message.requireEnd();
    registry.addStatement(
        name, session.prepareStatement(text, parameterTypes), message.getByteCount());
    writer.begin('1').end();
  }

  private void processBind(Message message) {
    String portalName = message.readString();
    SharedStatement statement = registry.getSharedStatement(message.readString());
    statementText = statement.get().getText();
    List<@Nullable Object> parameters =
        ParameterDecoder.readParameters(
            message, statement.get().getParameterTypes(), session.getEvaluationContext());
    FormatCodes resultFormats = FormatCodes.read(message);
    message.requireEnd();
    if (portalName.isEmpty()) {
      registry.closePortal(portalName);
    }
    registry.addPortal(
        portalName, new Portal(statement.retain(), parameters, resultFormats, false));
    writer.begin('2').end();
  }

  private void processDescribe(Message message) {
    int kind = message.readByte();
    String name = message.readString();
    message.requireEnd();
    if (kind == 'S') {
      PreparedStatement statement = registry.getStatement(name);
      statementText = statement.getText();
      List<ResultColumn> columns = statement.getColumns();
      writer.begin('t').writeInt16(statement.getParameterTypes().size());
      statement.getParameterTypes().forEach(type -> writer.writeInt32(type.getOid()));
      writer.end();
      resultWriter.writeRowDescription(columns, FormatCodes.TEXT);
    } else if (kind == 'P') {
      Portal portal = registry.getPortal(name);
      describedPortal = portal;
      if (!portal.hasProvisionalColumns()) {
        writePendingDescription();
      }
    } else {
      throw Message.createViolation("invalid DESCRIBE message subtype " + kind);
    }
  }

  private void writePendingDescription() {
    Portal portal = describedPortal;
    if (portal != null) {
      describedPortal = null;
      statementText = portal.getText();
      resultWriter.writeRowDescription(portal.getColumns(), portal.resultFormats);
    }
  }

  private void processExecute(Message message) throws IOException {
    String name = message.readString();
    int rowLimit = message.readInt32();
    message.requireEnd();
    if (describedPortal != null && !describedPortal.equals(registry.findPortal(name))) {
      writePendingDescription();
    }
    Portal portal = registry.getPortal(name);
    statementText = portal.getText();
    CancellationToken cancellation = connection.beginStatement();
    try {
      if (!portal.isStarted && portal.statement != null) {
        startPortal(name, portal, portal.statement, cancellation);
      } else if (session.getTransactionStatus() == TransactionStatus.FAILED) {
        throw new FailedTransactionException();
      } else if (portal.cursor == null) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal \"" + name + "\" cannot be run");
      }
      if (portal.cursor != null) {
        Iterator<Batch> batches =
            portal.cursor.readFollowingRows(rowLimit > 0 ? rowLimit : Long.MAX_VALUE);
        long rowCount =
            resultWriter.writeRows(
                portal.cursor.getColumns(), batches, portal.resultFormats, cancellation);
        if (rowLimit > 0 && rowCount == rowLimit) {
          writer.begin('s').end();
        } else {
          resultWriter.writeCompletion(portal.tag, rowCount);
        }
      }
    } finally {
      connection.endStatement();
    }
  }

  private void startPortal(
      String name, Portal portal, SharedStatement statement, CancellationToken cancellation)
      throws IOException {
    StatementResult result;
    try {
      result = registry.startPortal(name, cancellation);
    } catch (SqlException error) {
      if (describedPortal != null) {
        resultWriter.writeRowDescription(statement.get().publishColumns(), portal.resultFormats);
      }
      throw error;
    }
    updateEncoding();
    if (result instanceof StatementResult.Rows) {
      writePendingDescription();
    } else {
      sendResult(result, cancellation);
    }
  }

  /** A client that does not read blocks this call, and keeps the result in memory. */
  private void sendResult(StatementResult result, CancellationToken cancellation)
      throws IOException {
    Runnable release = registry.reserveUnsentResult(result);
    try {
      resultWriter.writeResult(result, cancellation);
    } finally {
      release.run();
    }
  }

  private void processClose(Message message) {
    int kind = message.readByte();
    String name = message.readString();
    message.requireEnd();
    switch (kind) {
      case 'S' -> registry.removeStatement(name);
      case 'P' -> registry.closePortal(name);
      default -> throw Message.createViolation("invalid CLOSE message subtype " + kind);
    }
    writer.begin('3').end();
  }
}
