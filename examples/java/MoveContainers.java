// Four cranes move containers from one stack to another.
//
//   mvn dependency:copy-dependencies -DoutputDirectory=lib
//   java -cp 'lib/*' MoveContainers.java [PORT]

import java.util.List;
import java.util.stream.IntStream;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Transaction;

public class MoveContainers {
    public static void main(String[] args) throws InterruptedException {
        int port = args.length > 0 ? Integer.parseInt(args[0]) : 6379;
        try (Jedis harbor = new Jedis("127.0.0.1", port)) {
            harbor.del("stack:A", "stack:B", "moves");
            harbor.rpush("stack:A", IntStream.range(0, 40).mapToObj(n -> "box-" + n).toArray(String[]::new));

            List<Thread> cranes = IntStream.range(0, 4).mapToObj(n -> new Thread(() -> work(port))).toList();
            cranes.forEach(Thread::start);
            for (Thread crane : cranes) {
                crane.join();
            }
            System.out.printf("stack A holds %d, stack B holds %d, in %s moves%n",
                harbor.llen("stack:A"), harbor.llen("stack:B"), harbor.get("moves"));
        }
    }

    /** An ordinary WATCH loop. If one attempt loses a race, Harbor gives the next one a turn. */
    static void work(int port) {
        try (Jedis harbor = new Jedis("127.0.0.1", port, 10_000)) {
            while (true) {
                harbor.watch("stack:A");
                String top = harbor.lindex("stack:A", -1);
                if (top == null) {
                    return;
                }
                Transaction move = harbor.multi();
                move.rpop("stack:A");
                move.rpush("stack:B", top);
                move.hset("container:" + top, "stack", "B");
                move.incr("moves");
                move.exec();
            }
        }
    }
}
