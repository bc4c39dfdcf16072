# The `lanebreak` command. From the repository's root:
#
#     docker build -f deploy/Dockerfile -t lanebreak:0.2.0 .
FROM rust:1.95-trixie AS build
WORKDIR /src
COPY . .
RUN cargo install --locked --path crates/cli --features standalone --root /out

FROM debian:trixie-slim
COPY --from=build /out/bin/lanebreak /usr/local/bin/lanebreak
USER 65532:65532
# Short calls, long messages, and the admin port. With a certificate or `--tcp`, also publish 7400/tcp.
EXPOSE 7400/udp 7401/udp 9400/tcp
ENTRYPOINT ["lanebreak"]
