//! Members that leave and return, fall silent and restart, under clients that are new, idle or may only read.

#[path = "../../lanebreak/tests/common/address.rs"]
mod address;

use std::net::SocketAddr;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use lanebreak::{Builder, Endpoint, Handler, Key, Keys, Outcome, Service};
use lanebreak_cache::{Client, Error, IMMUTABLE_PREFIX, Options, Server};
use lanebreak_test_support::{Stopwatch, expect_failure};

const KEYS: usize = 100;
const OPTIONS: Options = Options { timeout: Duration::from_secs(1), streams: Some(1) };
const ROLES: [&str; 4] = ["admin", "engine", "router", "nobody"];

fn key_of(role: &str) -> Key {
    Key::from([role.as_bytes()[0]; 32])
}

fn as_role(role: &str) -> Builder {
    Endpoint::builder().keys(key_of(role))
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(future)
}

fn eventually(what: &str, mut has_happened: impl FnMut() -> bool) {
    let began = Instant::now();
    while !has_happened() {
        assert!(began.elapsed().as_secs() < 20, "it never happened that {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// A client's word lasts for 1.5 s from its last look, which may be under way as it closes.
fn let_the_leases_run_out() {
    std::thread::sleep(Duration::from_millis(2_000));
}

fn with_own_files(test: impl FnOnce()) {
    lanebreak_test_support::in_own_network(|| {
        assert!(Command::new("mount").args(["-t", "tmpfs", "tmpfs", "/dev/shm"]).status().unwrap().success());
        test();
    });
}

struct Node {
    address: SocketAddr,
    server: Server,
    endpoint: Option<Endpoint>,
}

impl Node {
    fn start() -> Self {
        let mut node = Self { address: address::own_address(), server: Server::new(1 << 20), endpoint: None };
        node.resume();
        node
    }

    /// It keeps its memory, as when it is paused or cut off.
    fn silence(&mut self) {
        self.endpoint = None;
    }

    fn resume(&mut self) {
        let builder = (Endpoint::builder()
            .keys(Keys::named(ROLES.map(|role| (role, key_of(role)))).unwrap()))
        .allow("admin", ["*"])
        .allow("engine", ["cache.look_up", "cache.get", "cache.store"])
        .allow("router", ["cache.look_up", "cache.get"]);
        self.endpoint = Some(self.server.serve(builder, Some(1)).bind(self.address).unwrap());
    }

    fn restart(&mut self) {
        (self.endpoint, self.server) = (None, Server::new(1 << 20));
        self.resume();
    }

    fn restart_with_its_file(&mut self) {
        self.silence();
        self.server = Server::succeeding(&self.address.to_string(), 1 << 20);
        self.resume();
    }

    fn keys(&self) -> usize {
        self.server.stats().keys as usize
    }
}

fn nodes<const N: usize>() -> [Node; N] {
    [(); N].map(|()| Node::start())
}

fn keys() -> impl Iterator<Item = String> {
    (0..KEYS).map(|key| key.to_string())
}

struct User(Client, Service);

impl User {
    fn new(role: &str, members: &[&Node]) -> Self {
        let service = Service::new(members.iter().map(|it| it.address)).unwrap();
        Self(Client::of_service(&service, OPTIONS, || as_role(role)).unwrap(), service)
    }

    fn with_fixed_list(members: &[&Node]) -> Self {
        Self::with_fixed_list_as("engine", members)
    }

    fn with_fixed_list_as(role: &str, members: &[&Node]) -> Self {
        let service = Service::new(members.iter().map(|it| it.address)).unwrap();
        Self(Client::new(&service.members(), OPTIONS, || as_role(role)).unwrap(), service)
    }

    fn follow(&self, members: &[&Node]) {
        self.1.set_members(members.iter().map(|it| it.address)).unwrap();
    }

    fn store(&self, value: &'static str) {
        let store = || block_on(self.0.set(keys().map(|key| (key, value))));
        eventually("every key was stored", || store().iter().all(Result::is_ok));
    }

    /// How many keys have `value`.
    fn count(&self, value: &'static str) -> usize {
        block_on(self.0.load(keys())).into_iter().filter(|it| *it == Ok(Some(value.into()))).count()
    }
}

/// An open client that may only read.
fn watcher(members: &[&Node]) -> User {
    let user = User::new("router", members);
    user.count("");
    user
}

#[test]
fn a_member_that_returns_has_no_old_value_though_the_only_server_that_saw_it_leave_is_silent_or_has_restarted()
 {
    for (role, fault) in
        [("engine", Node::silence as fn(&mut Node)), ("router", Node::silence), ("engine", Node::restart)]
    {
        let [a, b] = &mut nodes();
        User::new("engine", &[a, b]).store("old");
        a.silence();
        User::new("engine", &[b]).store("new");
        fault(b);
        a.resume();
        assert_eq!(User::new(role, &[a, b]).count("old"), 0);
    }
}

#[test]
fn a_member_that_leaves_is_told_so() {
    let [a, b] = &nodes();
    User::new("engine", &[a, b]).store("old");
    User::new("engine", &[b]).store("new");
    assert_eq!((a.keys(), b.keys()), (0, KEYS));
}

#[test]
fn an_idle_client_tells_the_servers_when_all_of_them_are_replaced() {
    let [a, b] = &nodes();
    let idle = User::new("engine", &[a]);
    idle.store("old");
    idle.follow(&[b]);
    let has_heard = || b.endpoint.as_ref().unwrap().stats().counters.requests_dispatched > 10;
    eventually("the new server heard of the old", has_heard);
    User::new("engine", &[b]).store("new");
    assert_eq!(User::with_fixed_list(&[a]).count("old"), 0);
}

#[test]
fn a_client_that_may_only_read_gets_no_old_value_from_a_member_that_nobody_has_told() {
    let [a, b] = &mut nodes();
    User::with_fixed_list(&[a, b]).store("old");
    a.silence();
    User::with_fixed_list(&[b]).store("new");
    a.resume();
    let routers = [User::with_fixed_list_as, User::new].map(|user| user("router", &[a, b]));
    let router = &routers[0];
    assert_eq!(routers[1].count("old"), 0);
    assert_eq!((router.count("old"), router.count("new")), (0, KEYS - a.keys()));
    User::with_fixed_list(&[a, b]).store("last");
    for router in routers {
        assert_eq!(router.count("old"), 0);
        eventually("the router found the later values", || router.count("last") == KEYS);
    }
}

#[test]
fn a_services_client_that_may_only_read_finds_the_new_values_beside_a_member_that_nobody_has_told() {
    let [a, b] = &mut nodes();
    User::with_fixed_list(&[a, b]).store("old");
    a.silence();
    let _watcher = watcher(&[b]);
    User::with_fixed_list(&[b]).store("new");
    a.resume();
    let router = User::new("router", &[a, b]);
    assert_eq!((router.count("old"), router.count("new")), (0, KEYS - a.keys()));
}

#[test]
fn a_cache_that_grows_beside_a_client_that_may_only_read_has_its_values_after_the_next_store() {
    let [a, b, c, d] = &nodes();
    let router = watcher(&[a, b]);
    User::new("engine", &[a, b]).store("value");
    for members in [&[a, b, c][..], &[a, b, c, d]] {
        router.follow(members);
        let_the_leases_run_out();
    }
    let stayed = keys()
        .filter(|key| [a, b].iter().any(|it| router.0.server_of(key) == it.address.to_string()))
        .count();
    assert_eq!(router.count("value"), stayed);
    let engine = User::new("engine", &[a, b, c, d]);
    expect_failure("bug-a-services-cache-misses-after-a-second-with-no-client", "values missed", || {
        assert_eq!(engine.count("value"), stayed, "values missed");
    });
    eventually("it stored", || block_on(engine.0.set([("another", "value")])) == [Ok(())]);
    eventually("it found those that stayed", || engine.count("value") == stayed);
}

#[test]
fn a_fixed_list_that_is_rolled_back_has_no_old_value() {
    let [a, b] = &nodes();
    User::with_fixed_list(&[a]).store("old");
    User::with_fixed_list(&[a, b]).store("new");
    let user = User::with_fixed_list(&[a]);
    assert_eq!((user.count("old"), user.count("new")), (0, KEYS - b.keys()));
}

#[test]
fn a_client_from_before_a_restart_of_all_servers_finds_what_others_have_stored_since() {
    for role in ["router", "engine"] {
        let [a, b, c] = &mut nodes();
        let old = User::new(role, &[a, b]);
        for members in [&[&*a, b][..], &[a, b, c]] {
            old.follow(members);
            User::new("engine", members).store("old");
            eventually("it found the old values", || old.count("old") == KEYS);
        }
        [&mut *a, b, c].into_iter().for_each(Node::restart);
        User::new("engine", &[a, b, c]).store("new");
        let_the_leases_run_out();
        eventually("it found the new values", || old.count("new") == KEYS);
    }
}

#[test]
fn a_cache_that_nobody_uses_keeps_its_values() {
    let [a, b, c, d, e] = &nodes();
    let _idle = watcher(&[a, b]);
    User::new("engine", &[a, b]).store("value");
    User::with_fixed_list(&[c, d]).store("value");
    User::new("engine", &[e]).store("value");
    for role in ["router", "engine"] {
        let_the_leases_run_out();
        assert_eq!(User::new(role, &[a, b]).count("value"), KEYS);
        assert_eq!(User::with_fixed_list_as(role, &[c, d]).count("value"), KEYS);
    }
    expect_failure("bug-a-services-cache-misses-after-a-second-with-no-client", "values missed", || {
        assert_eq!(User::new("engine", &[e]).count("value"), KEYS, "values missed");
    });
    assert_eq!(User::with_fixed_list(&[e]).count("value"), KEYS);
}

#[test]
fn a_server_that_was_silent_beside_an_open_client_keeps_its_values_for_new_clients() {
    let [a, b] = &mut nodes();
    let open = User::new("engine", &[a, b]);
    open.store("value");
    a.silence();
    let_the_leases_run_out();
    a.resume();
    eventually("every value was back", || open.count("value") == KEYS);
    assert_eq!(User::new("router", &[a, b]).count("value"), KEYS);
}

#[test]
fn a_lookup_costs_no_value_whatever_members_its_client_has() {
    let [a, b, c] = &nodes();
    let owner = User::new("admin", &[a, b]);
    owner.store("value");
    for members in [&[a][..], &[b, c], &[a, b, c]] {
        User::new("engine", members).count("value");
        assert_eq!((a.keys() + b.keys(), owner.count("value")), (KEYS, KEYS));
    }
}

#[test]
fn a_role_with_no_right_to_the_cache_learns_nothing_of_its_members() {
    let ([a], nobody) = (nodes(), as_role("nobody").bind("127.0.0.1:0").unwrap());
    let error = nobody.call(a.address, "cache.confer", "").wait().unwrap_err();
    assert_eq!(error.outcome(), Outcome::NotExecuted);
}

#[test]
fn a_server_does_not_go_through_its_keys_when_the_members_change() {
    let [a, b] = &nodes();
    let user = User::new("admin", &[a]);
    user.store("old");
    for members in [&[a, b][..], &[a]] {
        user.follow(members);
        let others = || (KEYS..2 * KEYS).map(|key| key.to_string());
        eventually("the change was over", || block_on(user.0.delete(others())).iter().all(Result::is_ok));
    }
    assert!(user.count("old") < KEYS);
    assert_eq!(a.keys(), KEYS, "those that moved wait for their eviction");
}

#[test]
fn a_server_that_fails_after_its_first_answer_fails_no_others_keys() {
    let mut all = nodes();
    all.sort_by_key(|it| it.address.to_string());
    let [a, c] = &mut all;
    User::new("engine", &[a, c]).store("value");
    let behind = c.server.serve(as_role("admin"), Some(1)).bind("127.0.0.1:0").unwrap();
    let has_answered = AtomicBool::new(false);
    let once = Handler::blocking(move |request| match has_answered.swap(true, SeqCst) {
        false => Ok(behind.call(behind.address(), request.method(), request.body().clone()).wait()?),
        true => Err("it has died".into()),
    });
    c.silence();
    c.endpoint = Some(as_role("engine").handle_others(once).bind(c.address).unwrap());
    let user = User::new("engine", &[a, c]);
    let of_a = keys().filter(|key| user.0.server_of(key) == a.address.to_string());
    assert_eq!(block_on(user.0.exists(of_a)).into_iter().find_map(Result::err), None::<Error>);
}

#[test]
fn a_server_that_died_while_no_client_was_open_costs_a_list_of_addresses_only_its_own_keys() {
    let [a, b] = &mut nodes();
    User::with_fixed_list(&[a, b]).store("value");
    b.silence();
    let_the_leases_run_out();
    let user = User::with_fixed_list(&[a, b]);
    let bug = "bug-a-silent-server-hides-the-values-of-a-cache-that-had-no-client";
    expect_failure(bug, "values missed", || assert_eq!(user.count("value"), a.keys(), "values missed"));
    b.resume();
    eventually("every value was back", || user.count("value") == KEYS);
}

#[test]
fn members_that_are_all_replaced_and_put_back_while_no_client_is_open_have_no_old_value() {
    let [a, b] = &nodes();
    for (node, before, now) in [(a, "", "1"), (b, "", "2"), (a, "1", "3"), (b, "2", "4")] {
        let user = User::new("engine", &[node]);
        assert_eq!(user.count(before), 0, "old values came back");
        user.store(now);
    }
}

#[test]
fn a_client_that_never_hears_that_all_members_were_replaced_leaves_no_old_value() {
    let [a, b] = &nodes();
    let unaware = User::with_fixed_list(&[a]);
    unaware.store("old");
    User::new("engine", &[b]).store("new");
    expect_failure("bug-cache-clients-that-share-no-server-keep-old-values", "old values came back", || {
        assert_eq!(unaware.count("old"), 0, "old values came back");
    });
    let user = User::new("engine", &[a, b]);
    let store_others = || block_on(user.0.set(keys().map(|key| (key + "'", "other"))));
    eventually("other keys were stored on both", || store_others().iter().all(Result::is_ok));
    assert_eq!(user.count("old"), 0);
}

#[test]
fn a_store_by_a_client_that_leaves_a_server_out_costs_no_other_value() {
    for user in [User::new, User::with_fixed_list_as] {
        let [a, b] = &nodes();
        let owner = user("admin", &[a, b]);
        owner.store("value");
        let of_a = keys().find(|key| owner.0.server_of(key) == a.address.to_string()).unwrap();
        let store_as = |role, key: &str| block_on(user(role, &[b]).0.set([(key, "another")]));
        assert!(store_as("router", &of_a)[0].is_err());
        assert_eq!(store_as("engine", "another"), [Ok(())]);
        let engine = user("engine", &[b]);
        assert!(block_on(engine.0.delete([&of_a]))[0].is_err() && block_on(engine.0.clear()).is_err());
        assert_eq!(owner.count("value"), KEYS, "values were lost");

        assert_eq!(store_as("engine", &of_a), [Ok(())]);
        assert_eq!(owner.count("value"), KEYS - 1);
        assert_eq!(block_on(user("admin", &[b]).0.clear()), Ok(()));
        assert_eq!(owner.count("value"), 0);
    }
}

#[test]
fn a_server_that_was_left_out_and_then_fell_silent_has_no_old_value() {
    for restarts in [false, true] {
        let [a, b] = &mut nodes();
        User::with_fixed_list(&[a, b]).store("old");
        let shorter = User::with_fixed_list(&[b]);
        assert_eq!(block_on(shorter.0.set([("another", "value")])), [Ok(())]);
        a.silence();
        shorter.store("new");
        drop(shorter);
        restarts.then(|| b.restart());
        a.resume();
        assert_eq!(User::with_fixed_list(&[a, b]).count("old"), 0);
    }
}

#[test]
fn a_cache_of_one_server_that_takes_anothers_for_its_own_costs_that_cache_no_other_value() {
    let [single, stays, leaves] = &mut nodes();
    let (small, large) = (User::new("engine", &[single]), User::new("engine", &[stays, leaves]));
    small.store("small");
    large.store("large");

    // A server of the large cache restarts at the address that the small one still lists.
    leaves.silence();
    single.restart();
    small.store("small");
    drop(small);
    let newcomer = User::new("engine", &[stays, single]);
    eventually("it stored", || block_on(newcomer.0.set([("another", "value")])) == [Ok(())]);
    expect_failure("bug-a-cache-of-one-server-can-empty-another", "values were lost", || {
        assert!(newcomer.count("large") > 0, "values were lost");
    });
    newcomer.store("later");
    assert_eq!(newcomer.count("later"), KEYS);
}

#[test]
fn a_key_that_was_stored_on_both_sides_of_a_partition_has_no_old_value_once_that_heals() {
    let [a, b] = &mut nodes();
    User::new("engine", &[a, b]).store("first");
    a.silence();
    User::new("engine", &[b]).store("old");
    b.silence();
    a.resume();
    let unaware = User::new("engine", &[a, b]);
    let of_a = Vec::from_iter(keys().filter(|key| unaware.0.server_of(key) == a.address.to_string()));
    let store = || block_on(unaware.0.set(of_a.iter().map(|key| (key, "new"))));
    eventually("those keys were stored", || store().iter().all(Result::is_ok));
    drop(unaware);
    b.resume();
    User::new("engine", &[a, b]).count("old");
    assert_eq!(block_on(User::new("engine", &[b]).0.exists(&of_a)), vec![Ok(false); of_a.len()]);
}

#[test]
fn a_client_that_may_only_read_trusts_a_server_again_once_a_writer_has_told_it_the_news() {
    let [a, b, c] = &mut nodes();
    let watcher = watcher(&[a, b]);
    User::with_fixed_list(&[a, b]).store("value");
    a.silence();
    let writer = User::with_fixed_list(&[a, b, c]);
    let key = keys().find(|key| writer.0.server_of(key) == c.address.to_string());
    eventually("the third had joined", || {
        block_on(writer.0.set(key.iter().map(|key| (key, "new")))) == [Ok(())]
    });
    drop(writer);
    let_the_leases_run_out();
    a.resume();
    eventually("the watcher reached it", || block_on(watcher.0.exists(keys())).iter().all(Result::is_ok));
    let router = User::new("router", &[a, b, c]);
    let before = router.count("value");
    let stayed = keys().filter(|key| router.0.server_of(key) != c.address.to_string()).count();
    assert!(before < stayed);
    let engine = User::new("engine", &[a, b, c]);
    eventually("an engine found all that stayed", || engine.count("value") == stayed);
    eventually("the router found all that was kept", || router.count("value") == stayed);
}

#[test]
fn a_server_that_two_caches_take_for_their_own_costs_neither_the_values_of_its_others() {
    let [a, of_a, b, of_b, successor] = &mut nodes();
    let (first, second) = (User::new("engine", &[a, of_a]), User::new("engine", &[b, of_b]));
    let on = |user: &User, node: &Node, keys: &mut dyn Iterator<Item = String>| {
        Vec::from_iter(keys.filter(|key| user.0.server_of(key) == node.address.to_string()))
    };
    let use_server = |user: &User, node: &Node| {
        let key = &on(user, node, &mut keys().map(|key| key + "'"))[0];
        eventually("it could store there", || block_on(user.0.set([(key, "more")])) == [Ok(())]);
    };
    first.store("first");
    second.store("second");
    let before = [a.keys(), b.keys()];

    // A server of the second restarts at an address that the first still lists.
    of_a.restart();
    second.follow(&[b, of_a]);
    [&first, &second, &first, &second].into_iter().for_each(|user| use_server(user, of_a));
    first.follow(&[a, successor]);
    for _ in 0..2 {
        use_server(&first, successor);
        use_server(&second, of_a);
    }
    assert_eq!([a.keys(), b.keys()], before);
    assert!(first.count("first") > 0 && second.count("second") > 0);
}

#[test]
fn a_server_of_an_earlier_version_is_called_that() {
    let [a] = &mut nodes();
    a.silence();
    let refuse = Handler::inline(|_| Err("this cache has no such method or ticket".into()));
    a.endpoint = Some(as_role("engine").handle_others(refuse).bind(a.address).unwrap());
    let error = block_on(User::new("engine", &[a]).0.exists(["key"])).remove(0).unwrap_err();
    assert!(error.to_string().contains("of this version"), "{error}");
}

#[test]
fn a_batch_that_began_before_a_server_joined_leaves_no_value_with_a_keys_former_owner() {
    let [a, b] = &nodes();
    let user = User::new("engine", &[a]);
    user.store("old");
    // A batch takes the members before its keys.
    block_on(user.0.set(keys().inspect(|_| user.follow(&[a, b])).map(|key| (key, "old"))));
    user.store("new");
    user.follow(&[a]);
    assert_eq!(user.count("old"), 0);
}

fn immutable_keys() -> impl Iterator<Item = String> {
    keys().map(|key| format!("{IMMUTABLE_PREFIX}{key}"))
}

impl User {
    /// Stores each immutable key as its own value.
    fn store_immutable(&self) {
        let store = || block_on(self.0.set(immutable_keys().map(|key| (key.clone(), key))));
        eventually("every key was stored", || store().iter().all(Result::is_ok));
    }

    fn count_immutable(&self) -> usize {
        let loaded = block_on(self.0.load(immutable_keys()));
        loaded
            .into_iter()
            .zip(immutable_keys())
            .filter(|(it, key)| *it == Ok(Some(key.clone().into())))
            .count()
    }
}

#[test]
fn immutable_values_outlast_a_time_with_no_client_and_ordinary_ones_beside_them_do_not() {
    let [a, b] = &nodes();
    let writer = User::new("engine", &[a, b]);
    writer.store_immutable();
    writer.store("value");
    drop(writer);
    let_the_leases_run_out();
    let reader = User::new("engine", &[a, b]);
    assert_eq!((reader.count("value"), reader.count_immutable()), (0, KEYS));

    let mixed = block_on(reader.0.exists(keys().zip(immutable_keys()).flat_map(<[_; 2]>::from)));
    assert_eq!(mixed, Vec::from_iter((0..KEYS).flat_map(|_| [Ok(false), Ok(true)])));
}

#[test]
fn a_server_that_died_while_no_client_was_open_costs_only_its_own_immutable_values() {
    let [a, b] = &mut nodes();
    let writer = User::new("engine", &[a, b]);
    writer.store("value");
    writer.store_immutable();
    drop(writer);
    b.silence();
    let_the_leases_run_out();
    let reader = User::new("engine", &[a, b]);
    let on_a = immutable_keys().filter(|key| reader.0.server_of(key) == a.address.to_string()).count();
    assert_eq!((reader.count("value"), reader.count_immutable()), (0, on_a));

    reader.follow(&[a]);
    eventually("another key was stored", || block_on(reader.0.set([("another", "value")])) == [Ok(())]);
    assert_eq!((reader.count("value"), reader.count_immutable()), (0, on_a));
}

#[test]
fn immutable_values_survive_their_servers_absence_from_the_list() {
    let [a, b] = &nodes();
    let user = User::new("engine", &[a, b]);
    user.store_immutable();
    user.follow(&[a]);
    eventually("another key was stored", || block_on(user.0.set([("another", "value")])) == [Ok(())]);
    let_the_leases_run_out();
    user.follow(&[a, b]);
    assert_eq!(user.count_immutable(), KEYS);
}

#[test]
fn a_clear_or_delete_reaches_the_immutable_values_of_a_server_that_is_unlisted() {
    let clear = |user: &User| block_on(user.0.clear()).is_ok();
    let delete = |user: &User| block_on(user.0.delete(immutable_keys())).iter().all(Result::is_ok);
    for (remove, is_silent) in [clear, delete].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let [a, b] = &mut nodes();
        User::new("engine", &[a, b]).store_immutable();
        if is_silent {
            b.silence();
        }
        let admin = User::new("admin", &[a]);
        eventually("the values were removed", || remove(&admin));
        drop(admin);
        if is_silent {
            b.resume();
        }
        for role in ["router", "engine"] {
            assert_eq!(User::new(role, &[a, b]).count_immutable(), 0);
        }
    }
}

#[test]
fn a_clear_holds_for_immutable_values_though_no_server_that_saw_it_is_left() {
    let [a, b] = &mut nodes();
    User::new("engine", &[a]).store_immutable();
    let admin = User::new("admin", &[b]);
    eventually("it was cleared", || block_on(admin.0.clear()).is_ok());
    b.silence();
    admin.follow(&[a]);
    assert_eq!(admin.count_immutable(), 0);
    expect_failure("bug-an-immutable-value-outlives-a-clear-that-no-server-recalls", "came back", || {
        assert_eq!(User::new("engine", &[a]).count_immutable(), 0, "cleared values came back");
    });
}

#[test]
fn immutable_values_can_be_deleted_and_cleared_but_only_by_a_role_that_may() {
    let [a, b] = &nodes();
    let (admin, router) = (User::new("admin", &[a, b]), User::new("router", &[a, b]));
    admin.store_immutable();
    assert!(block_on(router.0.delete(immutable_keys())).iter().all(Result::is_err));
    assert!(block_on(router.0.set(immutable_keys().map(|key| (key, "other")))).iter().all(Result::is_err));
    assert_eq!(block_on(admin.0.delete(immutable_keys().take(10))), vec![Ok(true); 10]);
    assert_eq!(router.count_immutable(), KEYS - 10);
    eventually("it was cleared", || block_on(admin.0.clear()).is_ok());
    assert_eq!(router.count_immutable(), 0);
}

#[test]
fn a_server_that_was_silent_and_unlisted_loses_only_the_immutable_values_that_were_deleted() {
    let [a, b] = &mut nodes();
    User::new("engine", &[a, b]).store_immutable();
    b.silence();
    let admin = User::new("admin", &[a]);
    admin.store("value");
    eventually("ten were deleted", || {
        block_on(admin.0.delete(immutable_keys().take(10))).iter().all(Result::is_ok)
    });
    drop(admin);
    b.resume();
    let engine = User::new("engine", &[a, b]);
    assert_eq!(engine.count_immutable(), KEYS - 10);
    engine.store("value");
    assert_eq!(
        (engine.count_immutable(), User::new("router", &[a, b]).count_immutable()),
        (KEYS - 10, KEYS - 10)
    );
}

#[test]
fn a_list_of_addresses_that_is_edited_back_has_no_old_value_though_the_common_server_restarts_or_is_silent() {
    for fault in [Node::restart, Node::silence] {
        let [a, b] = &mut nodes();
        User::with_fixed_list(&[a, b]).store("old");
        a.silence();
        User::with_fixed_list(&[b]).store("new");
        fault(b);
        a.resume();
        assert_eq!(User::with_fixed_list(&[a, b]).count("old"), 0);
    }
}

#[test]
fn a_list_of_addresses_that_loses_a_dead_server_between_two_clients_keeps_the_other_values() {
    let [a, b] = &mut nodes();
    User::with_fixed_list(&[a, b]).store("value");
    b.silence();
    let_the_leases_run_out();
    assert_eq!(User::with_fixed_list(&[a]).count("value"), a.keys());
}

#[test]
fn a_restart_while_no_client_runs_costs_no_other_servers_values() {
    with_own_files(|| {
        let [a, b] = &mut nodes();
        b.restart_with_its_file();
        let writer = User::with_fixed_list(&[a, b]);
        writer.store("value");
        writer.store_immutable();
        let on_a = |keys: &mut dyn Iterator<Item = String>| {
            keys.filter(|key| writer.0.server_of(key) == a.address.to_string()).count()
        };
        let (ordinary, immutable) = (on_a(&mut keys()), on_a(&mut immutable_keys()));
        drop(writer);
        let_the_leases_run_out();
        b.restart_with_its_file();
        assert_eq!(User::with_fixed_list(&[a, b]).count("value"), ordinary);

        let_the_leases_run_out();
        b.restart();
        let reader = User::with_fixed_list(&[a, b]);
        assert_eq!(reader.count_immutable(), immutable);
        let bug = "bug-a-silent-server-hides-the-values-of-a-cache-that-had-no-client";
        expect_failure(bug, "values missed", || assert_eq!(reader.count("value"), ordinary, "values missed"));
    });
}

#[test]
fn a_server_that_is_restarted_for_another_cache_does_not_join_the_two() {
    with_own_files(|| {
        let [a, given, c] = &mut nodes();
        for list in [[&*a], [c]] {
            given.restart_with_its_file();
            let admin = User::with_fixed_list_as("admin", &[list[0], given]);
            eventually("it was cleared", || block_on(admin.0.clear()).is_ok());
            admin.store("value");
        }
        assert!(a.keys() > 0);
    });
}

#[test]
fn a_client_of_an_earlier_version_is_refused() {
    let ([a], client) = (nodes(), as_role("engine").bind("127.0.0.1:0").unwrap());
    // The query with which version 0.2.0 greets a server.
    let error = client.call(a.address, "cache.confer", vec![0; 5]).wait().unwrap_err();
    assert!(error.to_string().contains("another version"), "{error}");
}

#[test]
fn a_clear_reaches_an_absent_servers_immutable_values_through_the_successor_of_the_one_that_saw_it() {
    with_own_files(|| {
        let [a, b] = &mut nodes();
        b.restart_with_its_file();
        User::with_fixed_list(&[a, b]).store_immutable();
        a.silence();
        let admin = User::with_fixed_list_as("admin", &[b]);
        eventually("it was cleared", || block_on(admin.0.clear()).is_ok());
        drop(admin);
        b.restart_with_its_file();
        a.resume();
        assert_eq!(User::with_fixed_list(&[a, b]).count_immutable(), 0);
    });
}

#[test]
fn a_delete_costs_a_server_that_the_cache_had_forgotten_no_other_immutable_value() {
    let [a, b] = &mut nodes();
    User::with_fixed_list(&[a, b]).store_immutable();
    let held = a.keys();
    b.restart();
    let other_key = format!("{IMMUTABLE_PREFIX}other");
    assert_eq!(block_on(User::with_fixed_list_as("admin", &[b]).0.delete([other_key])), [Ok(false)]);
    let user = User::with_fixed_list(&[a, b]);
    let bug = "bug-a-delete-can-cost-an-absent-cache-server-its-other-immutable-values";
    expect_failure(bug, "values were lost", || assert_eq!(user.count_immutable(), held, "values were lost"));
    user.store_immutable();
    assert_eq!(user.count_immutable(), KEYS);
}

#[test]
fn a_lookup_through_a_service_costs_a_list_of_addresses_nothing_when_a_server_later_restarts() {
    let [a, b] = &mut nodes();
    let open = User::with_fixed_list(&[a, b]);
    open.store("value");
    drop(watcher(&[a, b]));
    let stopwatch = Stopwatch::start();
    let_the_leases_run_out();
    b.restart();
    eventually("the successor answered", || block_on(open.0.exists(keys())).iter().all(Result::is_ok));
    stopwatch.unless_stalled(Duration::from_millis(500), || assert_eq!(open.count("value"), a.keys()));
}

#[test]
fn a_list_that_loses_most_of_many_servers_keeps_the_values_that_stay() {
    let nodes = nodes::<68>();
    let all = &nodes.each_ref();
    let before = User::with_fixed_list(all);
    before.store("value");
    let stays = |key: &String| all[..4].iter().any(|it| before.0.server_of(key) == it.address.to_string());
    let stayed = Vec::from_iter(keys().filter(stays));
    drop(before);
    let after = User::with_fixed_list(&all[..4]);
    eventually("it stored", || block_on(after.0.set([("another", "value")])) == [Ok(())]);
    eventually("they were found", || block_on(after.0.exists(&stayed)).iter().all(|it| *it == Ok(true)));
}

#[test]
fn clients_delete_immutable_values_side_by_side_while_a_former_member_is_silent() {
    let [a, b, c, gone] = &mut nodes();
    User::with_fixed_list(&[a, b, c, gone]).store_immutable();
    gone.silence();
    let admins = [(); 4].map(|()| User::with_fixed_list_as("admin", &[a, b, c]));
    admins[0].store("value");
    std::thread::scope(|scope| {
        for (nth, admin) in admins.iter().enumerate() {
            let delete = move |key: String| {
                eventually("it was deleted", || block_on(admin.0.delete([&key]))[0].is_ok())
            };
            scope.spawn(move || immutable_keys().take(KEYS / 2).skip(nth).step_by(4).for_each(delete));
        }
    });
    gone.resume();
    let found = block_on(User::with_fixed_list(&[a, b, c, gone]).0.exists(immutable_keys()));
    assert_eq!(found, Vec::from_iter((0..KEYS).map(|nth| Ok(nth >= KEYS / 2))));
}

#[test]
fn a_client_with_other_names_for_the_servers_costs_them_no_immutable_value_and_its_deletes_hold() {
    let [a, b] = &nodes();
    let user = User::with_fixed_list_as("admin", &[a, b]);
    user.store_immutable();
    let names = [a, b].map(|it| format!("{}:0{}", it.address.ip(), it.address.port()));
    let other = Client::new(&names, OPTIONS, || as_role("admin")).unwrap();
    assert!(names.iter().any(|name| *name == other.server_of("key")));
    let some = || immutable_keys().take(10);
    eventually("ten were deleted", || block_on(other.delete(some())).iter().all(Result::is_ok));
    drop(other);
    assert_eq!(block_on(user.0.exists(some())), vec![Ok(false); 10]);
    eventually("the rest were found", || user.count_immutable() == KEYS - 10);
}

#[test]
fn a_dead_member_holds_up_no_new_clients_attestation_however_long_its_timeout() {
    let [a, b] = &mut nodes();
    let stopwatch = Stopwatch::start();
    let first = User::new("engine", &[a, b]);
    first.store("value");
    let of_a = Vec::from_iter(keys().filter(|key| first.0.server_of(key) == a.address.to_string()));
    b.silence();
    // It hears and says nothing, as a dead host does.
    let _dead = std::net::UdpSocket::bind(b.address);
    let patient = Options { timeout: Duration::from_secs(3), ..OPTIONS };
    let next = Client::of_service(&first.1, patient, || as_role("engine")).unwrap();
    assert!(block_on(first.0.exists(&of_a)).iter().all(Result::is_ok));
    drop(first);
    let found = block_on(next.exists(&of_a));
    stopwatch.unless_stalled(Duration::from_millis(100), || assert_eq!(found, vec![Ok(true); of_a.len()]));
}
