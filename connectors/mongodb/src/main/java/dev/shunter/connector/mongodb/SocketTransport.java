package dev.shunter.connector.mongodb;

import com.mongodb.MongoClientException;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoDriverInformation;
import com.mongodb.client.MongoClient;
import com.mongodb.client.internal.Clusters;
import com.mongodb.client.internal.MongoClientImpl;
import com.mongodb.connection.SocketSettings;
import com.mongodb.connection.SslSettings;
import com.mongodb.internal.connection.PowerOfTwoBufferPool;
import com.mongodb.internal.connection.ServerAddressHelper;
import com.mongodb.internal.connection.SocketStream;
import com.mongodb.internal.connection.StreamFactory;
import com.mongodb.internal.connection.StreamFactoryFactory;
import com.mongodb.internal.thread.AsyncClientExecutor;
import com.mongodb.spi.dns.InetAddressResolver;
import dev.shunter.core.concurrent.WorkMeter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.NoSuchAlgorithmException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import org.bson.ByteBuf;
import org.bson.ByteBufNIO;
import org.jspecify.annotations.Nullable;

/**
 * The driver's blocking sockets, with only small buffers pooled. The driver's own transport retains
 * every buffer for a minute, outside all memory limits, and has no public setting for that.
 */
final class SocketTransport implements StreamFactoryFactory {
  static final String DRIVER_NAME = "shunter";

  private static final int MAXIMUM_POOLED_BYTE_COUNT = 64 << 10;

  private static final ScopedValue<Boolean> IS_CHARGED = ScopedValue.newInstance();

  private final InetAddressResolver resolver;

  private SocketTransport(InetAddressResolver resolver) {
    this.resolver = resolver;
  }

  static MongoClient createClient(MongoClientSettings settings) {
    MongoDriverInformation driver =
        MongoDriverInformation.builder().driverName("sync|" + DRIVER_NAME).build();
    SocketTransport transport =
        new SocketTransport(ServerAddressHelper.getInetAddressResolver(settings));
    return new MongoClientImpl(
        Clusters.createCluster(settings, driver, transport, AsyncClientExecutor.NO_OP),
        driver,
        settings,
        transport,
        AsyncClientExecutor.NO_OP);
  }

  @Override
  public StreamFactory create(SocketSettings socket, SslSettings tls) {
    return address ->
        new SocketStream(
            address, resolver, socket, tls, getSocketFactory(tls), SocketTransport::allocateBuffer);
  }

  @Override
  public Executor getExecutor() {
    throw new UnsupportedOperationException("a blocking transport has no executor");
  }

  @Override
  public void close() {}

  /**
   * Charges each large message of {@code call} to the query's memory before its buffer is
   * allocated, and twice: the driver copies it from there.
   */
  static <T extends @Nullable Object> T runCharged(Supplier<T> call) {
    return ScopedValue.where(IS_CHARGED, true).call(call::get);
  }

  private static ByteBuf allocateBuffer(int byteCount) {
    if (IS_CHARGED.isBound()) {
      WorkMeter.requireTemporaryBytes(2L * byteCount);
    }
    return byteCount <= MAXIMUM_POOLED_BYTE_COUNT
        ? PowerOfTwoBufferPool.DEFAULT.getBuffer(byteCount)
        : new ByteBufNIO(ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN));
  }

  private static SocketFactory getSocketFactory(SslSettings tls) {
    if (!tls.isEnabled()) {
      return SocketFactory.getDefault();
    }
    try {
      return (tls.getContext() instanceof SSLContext context ? context : SSLContext.getDefault())
          .getSocketFactory();
    } catch (NoSuchAlgorithmException exception) {
      throw new MongoClientException("could not create the default TLS context", exception);
    }
  }
}
