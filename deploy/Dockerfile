# In the unpacked archive:  docker build -f deploy/Dockerfile -t cinnabar .
# On a replica's machine:   docker run --network host -v /var/lib/cinnabar:/var/lib/cinnabar cinnabar
# On a container network, format with the containers' names as hosts. Behind published ports, add
# -e CINNABAR_LISTEN_ADDRESS=0.0.0.0, because the replica's address then belongs to the host.
FROM eclipse-temurin:25-jdk
COPY bin /opt/cinnabar/bin
COPY lib /opt/cinnabar/lib
RUN useradd --system --uid 7100 --create-home cinnabar
# Kubernetes can verify runAsNonRoot only for a numeric user.
USER 7100
# The AOT cache outlasts the container, and needs no writable root.
ENV XDG_CACHE_HOME=/var/lib/cinnabar/cache
VOLUME /var/lib/cinnabar
ENTRYPOINT ["/opt/cinnabar/bin/cinnabar"]
CMD ["start", "/var/lib/cinnabar"]
