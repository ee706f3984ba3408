# Build from the root of the unpacked archive: docker build -f deploy/Dockerfile -t anabranch .
FROM eclipse-temurin:25-jre

RUN useradd --system --uid 7233 anabranch && install -d -o anabranch /var/lib/anabranch
COPY bin /opt/anabranch/bin
COPY lib /opt/anabranch/lib

USER 7233
# RocksDB and network buffers use the memory outside the heap.
ENV PATH=/opt/anabranch/bin:$PATH ANABRANCH_JAVA_OPTS=-XX:MaxRAMPercentage=50
VOLUME /var/lib/anabranch
EXPOSE 7233 7234 7235
ENTRYPOINT ["anabranch"]
# The nodes of a new site wait for one `anabranch site init`.
CMD ["server", "--config", "/etc/anabranch/node.yaml"]
