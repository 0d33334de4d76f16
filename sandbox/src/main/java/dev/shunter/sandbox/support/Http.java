package dev.shunter.sandbox.support;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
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

  public static JsonNode getJson(String url) throws IOException, InterruptedException {
    return Json.MAPPER.readTree(
        sendRequest(
            HttpRequest.newBuilder(URI.create(url))
                .timeout(READ_TIMEOUT)
                .header("Accept", "application/json")));
  }

  public static void downloadFile(String url, Path file) throws IOException, InterruptedException {
    Files.write(file, receiveBody(HttpRequest.newBuilder(URI.create(url)).timeout(READ_TIMEOUT)));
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
    return new String(receiveBody(request), StandardCharsets.UTF_8);
  }

  private static byte[] receiveBody(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> response = CLIENT.send(request.build(), BodyHandlers.ofByteArray());
    if (response.statusCode() / 100 != 2) {
      throw new IOException(
          "HTTP status "
              + response.statusCode()
              + ": "
              + new String(response.body(), StandardCharsets.UTF_8).strip());
    }
    return response.body();
  }
}
