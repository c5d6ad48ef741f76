# The production program in a container. From the repository's root:
#
#   docker build --file deploy/Dockerfile --build-arg HARBOR_COMMIT=$(git rev-parse --short=8 HEAD) --tag harbor .
#
# No container engine has run this file yet. docs/deploy.md says what has been tested in its place.

FROM rust:1-bookworm AS build
WORKDIR /source
COPY . .
ARG HARBOR_COMMIT
RUN CARGO_PROFILE_RELEASE_DEBUG=0 cargo install --locked --path crates/cli --no-default-features --root /out

FROM debian:bookworm-slim
# curl is for the health check.
RUN apt-get update && apt-get install --yes --no-install-recommends curl && rm -rf /var/lib/apt/lists/* \
    && useradd --system harbor && install -d -o harbor -g harbor -m 700 /etc/harbor /var/lib/harbor \
        /var/lib/harbor/node-0 /var/lib/harbor/node-1 /var/lib/harbor/node-2 /var/lib/harbor/store-0-0
COPY --from=build /out/bin/harbor /usr/local/bin/
USER harbor
ENV HARBOR_DIR=/etc/harbor
EXPOSE 6379 7379 8379 9379
CMD ["harbor", "--help"]
