# UNTESTED: this file has never been built or run. docs/guides/install.md describes its use.
FROM maven:3-eclipse-temurin-25 AS build
WORKDIR /source
COPY . .
RUN archive=$(./relaymem archive) \
    && mkdir /opt/relaymem \
    && tar --extract --file "$archive" --strip-components=1 --directory /opt/relaymem

FROM debian:13-slim
COPY --from=build /opt/relaymem /opt/relaymem
RUN useradd --uid 10001 --create-home --home-dir /var/lib/relaymem relaymem
ENV PATH=/opt/relaymem/bin:$PATH LANG=C.UTF-8
USER relaymem
WORKDIR /var/lib/relaymem
VOLUME /var/lib/relaymem
ENTRYPOINT ["relaymem"]
CMD ["--help"]
