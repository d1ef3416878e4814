//! Turns a panic in one seed into that seed's failure, so that a long search goes on.
//!
//! A release build aborts as soon as the panic hook returns, so a panic cannot be caught there. Instead the hook reports
//! it, and in such a build never returns. That leaks one thread, and the memory of one trial.

use std::cell::RefCell;
use std::sync::{Once, mpsc};

type Report = Box<dyn FnOnce(String)>;

thread_local! {
    static REPORT: RefCell<Option<Report>> = const { RefCell::new(None) };
}

/// Does the work on a new thread of this name, to which the compiler and the checks then keep. A panic gives its message.
pub fn on_its_own_thread<T: Send + 'static>(
    name: String,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, String> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            let Some(report) = REPORT.take() else { return usual(panic) };
            report(panic.to_string());
            if cfg!(panic = "abort") {
                loop {
                    std::thread::park();
                }
            }
        }));
    });
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).thread_name(move |_| name.clone()).panic_handler(drop);
    let (pool, (sender, result)) = (pool.build().expect("a thread can be started"), mpsc::channel());
    pool.spawn(move || {
        let on_panic = sender.clone();
        REPORT.set(Some(Box::new(move |message| _ = on_panic.send(Err(message)))));
        _ = sender.send(Ok(work()));
    });
    result.recv().expect("the thread sends a result or a panic")
}

#[cfg(test)]
mod tests {
    use super::on_its_own_thread;

    #[test]
    fn a_panic_is_a_result_and_later_work_goes_on() {
        for _ in 0..2 {
            let failed: Result<(), _> = on_its_own_thread("bad".into(), || panic!("would spin"));
            assert!(failed.is_err_and(|message| message.contains("would spin")));
            assert_eq!(on_its_own_thread("good".into(), || 7), Ok(7));
        }
    }
}
