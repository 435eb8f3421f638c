# From the repository's root: docker build --file deploy/Dockerfile --tag braidstream .
# See docs/operations.md.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package braidstream --bin braidstream \
    && strip --strip-debug target/release/braidstream

FROM debian:bookworm-slim
# For backups to a bucket.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/release/braidstream /usr/local/bin/
USER 10001:10001
# Mount /run/braidstream from memory that outlasts the container. The node makes a folder of its
# own there, because it trusts no boot record that another user could have written.
ENV BRAIDSTREAM_RUNTIME_DIR=/run/braidstream/records
EXPOSE 7000 7200 7400 7600
ENTRYPOINT ["braidstream"]
CMD ["node", "--config", "/var/lib/braidstream/config.toml"]
