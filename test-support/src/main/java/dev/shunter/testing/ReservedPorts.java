package dev.shunter.testing;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Loopback ports that the kernel assigns to no other socket until this process exits. */
public final class ReservedPorts {
  private static final List<Socket> RESERVATIONS = new CopyOnWriteArrayList<>();

  private ReservedPorts() {}

  /** The reserving socket never listens, so a server with SO_REUSEADDR can bind the port. */
  public static int reservePort() throws IOException {
    var socket = new Socket();
    RESERVATIONS.add(socket);
    socket.setReuseAddress(true);
    socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    return socket.getLocalPort();
  }
}
