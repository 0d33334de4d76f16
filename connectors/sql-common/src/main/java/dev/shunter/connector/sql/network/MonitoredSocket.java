package dev.shunter.connector.sql.network;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.function.IntConsumer;

/** A socket that records when it last received bytes. */
final class MonitoredSocket extends Socket {
  private volatile long lastReceiveNanos = System.nanoTime();
  private volatile long readStartNanos;
  private volatile boolean isReading;
  private IntConsumer readListener = _ -> {};

  /** Has {@code listener} receive the byte count of each read, on the reading thread. */
  void setReadListener(IntConsumer listener) {
    readListener = listener;
  }

  /** Returns for how long the current read has blocked, or 0 if there is none. */
  long getBlockedNanos() {
    return isReading ? System.nanoTime() - readStartNanos : 0;
  }

  /** Returns the time of the last completed read, or else of the socket's creation. */
  long getLastReceiveNanos() {
    return lastReceiveNanos;
  }

  @Override
  public InputStream getInputStream() throws IOException {
    return new FilterInputStream(super.getInputStream()) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        readStartNanos = System.nanoTime();
        isReading = true;
        int byteCount;
        try {
          byteCount = in.read(bytes, offset, length);
          lastReceiveNanos = System.nanoTime();
        } finally {
          isReading = false;
        }
        readListener.accept(byteCount);
        return byteCount;
      }
    };
  }
}
