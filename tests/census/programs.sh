# The programs of the census. Settings are the packages' own, but for paths, ports, root and no telemetry.
#
#   row NAME 'PACKAGES' 'CLIENT [ARGS]' 'PODMAN FLAGS' 'COMMAND'
#
# `install` explains the packages, and a client is a class of apps/clients.py. /data is a local volume.

# Databases and stores
row redis 'redis-server python3-redis' Redis '' 'cd /data; exec redis-server --protected-mode no --appendonly yes --save 2 1'
row memcached 'memcached' 'Memcached 11211' '' 'exec memcached -u root'
MARIADB='mariadb-install-db --user=root --datadir=/data --skip-test-db >/dev/null; mkdir -p /run/mysqld
	exec mariadbd --user=root --datadir=/data --bind-address=0.0.0.0 --skip-name-resolve --init-file=/apps/init.sql'
row mariadb 'mariadb-server python3-pymysql' Mysql '' "$MARIADB"
MYSQL='o="--no-defaults --user=root --datadir=/data/db"; /opt/mysql-server/bin/mysqld $o --initialize-insecure
	exec /opt/mysql-server/bin/mysqld $o --skip-name-resolve --init-file=/apps/init.sql'
row mysql 'forge/mysql-server python3-pymysql' Mysql '' "$MYSQL"
row mongodb 'forge/mongodb python3-pymongo' Mongo '' 'exec /opt/mongodb/bin/mongod --dbpath /data --bind_ip_all'
row etcd 'etcd-server' 'Etcd 2379' '' 'exec etcd --data-dir /data --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://127.0.0.1:2379'
row zookeeper 'zookeeper python3-kazoo' Zookeeper '' 'printf "dataDir=/data\nclientPort=2181\nadmin.enableServer=false\n" >/tmp/zoo.cfg
	exec java -Xmx512m -cp /usr/share/java/zookeeper.jar org.apache.zookeeper.server.quorum.QuorumPeerMain /tmp/zoo.cfg'
row prometheus 'prometheus' 'Prometheus 9090' '' 'exec prometheus --config.file /apps/prometheus.yml --storage.tsdb.path /data'
row influxdb 'influxdb' 'Influx 8086' '' 'export INFLUXDB_REPORTING_DISABLED=true INFLUXDB_{DATA_DIR=/data/data,DATA_WAL_DIR=/data/wal,META_DIR=/data/meta}; exec influxd'
row seaweedfs 'forge/seaweedfs' 'Objects 8888' '' 'cd /data; exec /opt/seaweedfs/bin/weed server -dir /data -ip 127.0.0.1 -ip.bind 0.0.0.0 -filer -master.telemetry=false -master.volumeSizeLimitMB 256'
row minio 'forge/minio-server' 'S3 9000' '' 'MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off exec /opt/minio-server/bin/minio server /data'
row lucene 'default-jdk-headless liblucene8-java build/Search' 'Http 8080 count' '' 'exec java -Xmx512m -cp /usr/share/java/lucene-core-8.7.0.jar:/opt/classes Search'

# Brokers
row nats 'nats-server' 'Nats 4222' '' 'exec nats-server --jetstream --store_dir /data'
row rabbitmq 'rabbitmq-server python3-pika' Rabbit '--hostname rabbit' 'echo "loopback_users = none" >/etc/rabbitmq/rabbitmq.conf
	HOME=/data RABBITMQ_NODENAME=rabbit@localhost RABBITMQ_MNESIA_BASE=/data exec /usr/lib/rabbitmq/bin/rabbitmq-server'

# Proxies and name servers
row nginx 'nginx' 'Http 80' '' 'exec nginx -c /apps/nginx.conf -g "daemon off; user root;"'
row haproxy 'haproxy' 'Http 80' '' 'exec haproxy -W -db -f /apps/haproxy.cfg'
row traefik 'forge/traefik' 'Http 80' '' 'exec /opt/traefik/bin/traefik --global.checkNewVersion=false --global.sendAnonymousUsage=false --entrypoints.web.address=:80 --providers.file.directory=/apps/traefik'
row caddy 'caddy' 'Http 80' '' 'HOME=/data exec caddy reverse-proxy --from http://:80 --to backend:8080'
row varnish 'varnish' 'Http 80' '--tmpfs /var/lib/varnish:exec' 'exec varnishd -F -j none -a :80 -b backend:8080 -s malloc,100m'
row bind 'bind9 python3-dnspython' Dns '' 'cd /data; printf "@ 60 SOA ns root 1 60 60 60 60\n@ NS ns\nns A 192.0.2.1\n" >zone; exec named -f -c /apps/named.conf'

# Application servers
row php-fpm 'nginx php8.2-fpm' 'Http 80 count' '' 'mkdir -p /run/php; sed -i "s/www-data/root/" /etc/php/8.2/fpm/pool.d/www.conf; php-fpm8.2 -R -F &
	exec nginx -c /apps/php.conf -g "daemon off; user root;"'
row gunicorn 'gunicorn python3-flask' 'Http 80' '' 'cd /apps; exec gunicorn -b 0.0.0.0:80 -w 4 --threads 2 web:app'
row uvicorn 'python3-uvicorn python3-flask' 'Http 80' '' 'cd /apps; exec python3 -m uvicorn --host 0.0.0.0 --port 80 --workers 2 --no-access-log web:asgi'
row uwsgi 'uwsgi-core uwsgi-plugin-python3 python3-flask' 'Http 80' '' 'cd /apps; exec uwsgi-core --plugin python3 --master --http11-socket :80 --processes 4 --threads 2 --thunder-lock --disable-logging --module web:app'
row node 'forge/nodejs' 'Http 80 count' '' 'exec /opt/nodejs/bin/node /apps/server.js'
row node-cluster 'forge/nodejs' 'Http 80' '' 'exec /opt/nodejs/bin/node /apps/server.js cluster'
row dotnet 'libicu72 forge/dotnet build/dotnet' 'Http 80 count' '' 'DOTNET_CLI_TELEMETRY_OPTOUT=1 ASPNETCORE_URLS=http://+:80 exec /opt/dotnet/lib/dotnet/dotnet /opt/web/web.dll --contentRoot /opt/web'
TOMCAT='cd /var/lib/tomcat10; mkdir webapps/ROOT/WEB-INF; cp /apps/next.jsp webapps/ROOT; cp /apps/web.xml webapps/ROOT/WEB-INF
	export CATALINA_BASE=$PWD CATALINA_TMPDIR=/tmp'
row tomcat 'tomcat10' 'Http 8080' '' "$TOMCAT; JAVA_OPTS=-Xmx512m exec /usr/share/tomcat10/bin/catalina.sh run"

# Jobs, sessions and entrypoints
row sshd 'openssh-server' Ssh '--cap-add AUDIT_WRITE' 'mkdir -p /run/sshd; passwd -d root; exec /usr/sbin/sshd -D -e -o PermitRootLogin=yes -o PermitEmptyPasswords=yes'
row multiprocessing 'python3-celery' 'Http 80' '' 'exec python3 /apps/jobs.py pool'
row celery 'python3-celery redis-server python3-redis' 'Http 80' '' 'cd /apps; redis-server --save "" & C_FORCE_ROOT=1 python3 -m celery -A jobs worker -c 2 & exec python3 jobs.py celery'
row supervisord 'supervisor rsyslog cron gunicorn python3-flask' 'Http 80' '' 'exec supervisord -n -c /apps/supervisord.conf'
row tail 'nginx' 'Shipped 80' '' ': >/data/access.log; nginx -c /apps/logged.conf -g "user root;"; tail -n +1 -F /data/access.log | cat >/data/shipped'
row tail-busybox 'nginx busybox' 'Shipped 80' '' ': >/data/access.log; nginx -c /apps/logged.conf -g "user root;"; busybox tail -n +1 -F /data/access.log | cat >/data/shipped'
row rsyslog-imfile 'nginx rsyslog' 'Shipped 80' '' ': >/data/access.log; nginx -c /apps/logged.conf -g "user root;"; exec rsyslogd -n -f /apps/imfile.conf'
row npm-start 'tini forge/nodejs' 'Http 80 count' '' 'cd /apps; PATH=/opt/nodejs/bin:$PATH npm_config_update_notifier=false exec tini -- npm start'
row chromium 'chromium forge/nodejs' 'Http 80 count' '--shm-size 256m' 'exec /opt/nodejs/bin/node /apps/browser.js'
row terminal 'gunicorn python3-flask' 'Http 80' --tty 'cd /apps; exec gunicorn -b 0.0.0.0:80 -w 2 --threads 2 web:app'
row jvm-child 'default-jdk-headless build/Parent' 'Http 8080 count' '' 'exec java -Xmx256m -cp /opt/classes Parent'
row llama 'python3-numpy forge/llama.cpp=*=cpu* build/model' 'Llama 8080' '' 'exec /opt/llama.cpp/bin/llama-server --offline -m /opt/random.gguf --host 0.0.0.0 -t 2 -c 512 -np 1'

# Without a seccomp profile, as under containerd and Kubernetes by default
OPEN='--security-opt seccomp=unconfined'
row mariadb-open 'mariadb-server python3-pymysql' Mysql "$OPEN" "$MARIADB"
row mongodb-numactl 'numactl forge/mongodb python3-pymongo' Mongo "$OPEN" 'exec numactl --interleave=all /opt/mongodb/bin/mongod --dbpath /data --bind_ip_all'
row node-open 'forge/nodejs' 'Http 80 count' "$OPEN" 'exec /opt/nodejs/bin/node /apps/server.js'

# With about 1 GiB in use, or as their limit
row redis-1g 'redis-server python3-redis' Redis '' 'cd /data; (sleep 0.5; redis-cli debug populate 1000000 k 1000) & exec redis-server --protected-mode no --save "" --enable-debug-command yes'
row tomcat-1g 'tomcat10' 'Http 8080' '' "$TOMCAT; JAVA_OPTS='-Xmx1g -Xms1g -XX:+AlwaysPreTouch' exec /usr/share/tomcat10/bin/catalina.sh run"
row tomcat-zgc-1g 'tomcat10' 'Http 8080' '' "$TOMCAT; JAVA_OPTS='-Xmx1g -Xms1g -XX:+AlwaysPreTouch -XX:+UseZGC' exec /usr/share/tomcat10/bin/catalina.sh run"
row node-1g 'forge/nodejs' 'Http 80 count' "$OPEN -e CACHE_MIB=1024" 'exec /opt/nodejs/bin/node /apps/server.js'
row gunicorn-1g 'gunicorn python3-flask' 'Http 80' '-e MODEL_MIB=1024' 'cd /apps; exec gunicorn -b 0.0.0.0:80 -w 4 --threads 2 --preload web:app'
row gunicorn-limit 'gunicorn python3-flask' 'Http 80' '-e MODEL_MIB=400 --memory 1g' 'cd /apps; exec gunicorn -b 0.0.0.0:80 -w 4 --threads 2 --preload web:app'
row mysql-1g 'forge/mysql-server python3-pymysql' 'Mysql big' '' "$MYSQL --innodb-buffer-pool-size=1G --skip-log-bin"

# These run as another user, so without CAP_SYS_RESOURCE only a standby can carry them.
row postgres 'postgresql-15 python3-psycopg2' Postgres '' 'mkdir -p /run/postgresql; chown postgres /data /run/postgresql; cd /data; as="setpriv --reuid postgres --regid postgres --init-groups /usr/lib/postgresql/15/bin"
	$as/initdb -A trust /data; echo "host all all all trust" >>pg_hba.conf; exec $as/postgres -D /data -h "*"'
row apache 'apache2' 'Http 80' '' 'cp /apps/apache.conf /etc/apache2/sites-enabled/000-default.conf; a2enmod -q proxy_http; exec apache2ctl -DFOREGROUND'
row nginx-www-data 'nginx' 'Http 80' '' 'exec nginx -c /apps/nginx.conf -g "daemon off; user www-data;"'
