package dev.shunter.sandbox.support;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;

/** Blocking HTTP requests to the sandbox's own servers. A status other than 2xx is an error. */
public final class Http {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);
  private static final HttpClient CLIENT =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  private Http() {}

  /** Sends the credentials of {@code url}, if it has any, with Basic authentication. */
  public static String getText(String url) throws IOException, InterruptedException {
    URI uri = URI.create(url);
    HttpRequest.Builder request = HttpRequest.newBuilder(uri).timeout(READ_TIMEOUT);
    if (uri.getUserInfo() != null) {
      byte[] credentials = uri.getUserInfo().getBytes(StandardCharsets.UTF_8);
      request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials));
    }
    return sendRequest(request);
  }

  public static String postText(String url, String body) throws IOException, InterruptedException {
    return postBody(url, BodyPublishers.ofString(body));
  }

  public static String postBody(String url, BodyPublisher body)
      throws IOException, InterruptedException {
    return sendRequest(HttpRequest.newBuilder(URI.create(url)).POST(body));
  }

  public static String putBody(String url, String contentType, BodyPublisher body)
      throws IOException, InterruptedException {
    return sendRequest(
        HttpRequest.newBuilder(URI.create(url)).header("Content-Type", contentType).PUT(body));
  }

  public static void deleteResource(String url) throws IOException, InterruptedException {
    sendRequest(HttpRequest.newBuilder(URI.create(url)).DELETE());
  }

  private static String sendRequest(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    HttpResponse<String> response = CLIENT.send(request.build(), BodyHandlers.ofString());
    if (response.statusCode() / 100 != 2) {
      throw new IOException(
          "HTTP status " + response.statusCode() + ": " + response.body().strip());
    }
    return response.body();
  }
}
