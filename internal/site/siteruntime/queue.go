package siteruntime

import "sync"

// queueCapacity is the number of waiting tasks at which a taskQueue refuses more.
const queueCapacity = 1024

// taskQueue runs tasks one at a time, in order. It has a goroutine only while it has tasks.
type taskQueue struct {
	mutex     sync.Mutex // guards tasks and isRunning
	tasks     []func()
	isRunning bool
	worker    sync.WaitGroup
}

// addTask returns false, and drops task, if the queue is full.
func (q *taskQueue) addTask(task func()) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.tasks) == queueCapacity {
		return false
	}
	q.tasks = append(q.tasks, task)
	if !q.isRunning {
		q.isRunning = true
		q.worker.Go(q.runTasks)
	}
	return true
}

func (q *taskQueue) runTasks() {
	for tasks := q.takeTasks(); len(tasks) > 0; tasks = q.takeTasks() {
		for _, task := range tasks {
			task()
		}
	}
}

func (q *taskQueue) takeTasks() []func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	tasks := q.tasks
	q.tasks, q.isRunning = nil, len(tasks) > 0
	return tasks
}

// waitUntilIdle returns once all tasks have run. No task may be added meanwhile.
func (q *taskQueue) waitUntilIdle() { q.worker.Wait() }
