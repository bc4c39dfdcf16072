//! Folders in a sandbox that answers some system calls otherwise than Linux does.

use lanebreak_test_support::in_own_process;
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
};

use super::*;

/// Fails the call in this thread, and in those that it starts. With no rules it fails whatever its arguments.
fn refuse(call: libc::c_long, rules: Vec<SeccompRule>, errno: libc::c_int) {
    let (refusal, architecture) =
        (SeccompAction::Errno(errno as u32), std::env::consts::ARCH.try_into().unwrap());
    let filter =
        SeccompFilter::new([(call, rules)].into(), SeccompAction::Allow, refusal, architecture).unwrap();
    seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
}

/// As in gVisor, there is no `openat2`, and `readlinkat` of a descriptor that is no link fails with `EINVAL`.
#[test]
fn a_folder_is_pushed_and_pulled_in_a_sandbox_like_gvisor() {
    in_own_process(|| {
        let by_a_descriptor =
            SeccompCondition::new(0, SeccompCmpArgLen::Dword, SeccompCmpOp::Ne, libc::AT_FDCWD as u32 as u64);
        refuse(libc::SYS_openat2, Vec::new(), libc::ENOSYS);
        refuse(
            libc::SYS_readlinkat,
            vec![SeccompRule::new(vec![by_a_descriptor.unwrap()]).unwrap()],
            libc::EINVAL,
        );

        let (client, server) = (Host::client(), Host::server(builder()));
        write(client.path("model/shard"), MIB);
        write(client.path("model/sub/index"), 10);
        let whole = contents(&client.path("model"));
        finish(client.push(&server, "model", "kept/model")).unwrap();
        finish(client.pull(&server, "kept/model", "copy")).unwrap();
        assert!(server.has("kept/model", &whole) && client.has("copy", &whole));

        assert!(sh(client.root.path(), "mkfifo model/pipe"));
        let error = finish(client.push(&server, "model", "other")).unwrap_err().to_string();
        assert!(error.contains("neither a file nor a folder"), "{error}");
    });
}
