package dev.shunter.connector.lake.store;

import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/**
 * How to reach a bucket.
 *
 * @param location {@code s3://bucket/prefix}
 * @param credentials null for anonymous requests; the store closes it
 * @param authorityFile PEM certificates to trust instead of the JVM's
 */
public record S3Options(
    URI location,
    URI endpoint,
    String region,
    @Nullable AwsCredentialsProvider credentials,
    @Nullable Path authorityFile) {}
